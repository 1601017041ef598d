#pragma once

// A file's map from file blocks to disk blocks: a B+ tree with its root in the inode. The inode's
// lock covers all its nodes. The functions that change the tree leave storing the inode to the
// caller.

#include "fs/inode/inode.h"

namespace tandemfs {

// A `max_count` of find_extents, for a caller that may stop early.
inline constexpr size_t kExtentsPerSearch = 256;

// Returns, in order, the extents that overlap the file blocks [first_block, end_block), or the
// first `max_count` of them.
Result<ExtentList> find_extents(Transaction& transaction, const Inode& inode, uint64_t first_block,
                                uint64_t end_block, size_t max_count = SIZE_MAX);

// These two divide `extent` into entries that lie within the checksum groups.

// Maps blocks that are not mapped yet.
Status insert_extent(Transaction& transaction, Inode& inode, Extent extent);
// Sets the flags and checksums of blocks that one entry maps. It allocates no node if that
// entry is checksummed.
Status update_extent(Transaction& transaction, Inode& inode, Extent extent);

// Makes the mapped blocks from `first_block` towards `end_block` unwritten, as many as one
// transaction may. Returns the block that it has reached. Only the first transaction for a range
// may allocate a node, because it divides the extents at both ends.
Result<uint64_t> mark_range_unwritten(Transaction& transaction, Inode& inode, uint64_t first_block,
                                      uint64_t end_block);

// Frees blocks from `first_block` towards `end_block`, as many as one transaction may. Returns the
// block that it has reached. Dividing an extent may allocate a node.
Result<uint64_t> free_extent_range(Transaction& transaction, Inode& inode, uint64_t first_block,
                                   uint64_t end_block);

// Frees blocks from the end of the file down to `first_block`, as many as one transaction may.
// Returns whether none is left. Never allocates.
Result<bool> free_extents(Transaction& transaction, Inode& inode, uint64_t first_block);

}  // namespace tandemfs
