#pragma once

// The transaction bodies of fallocate. FileSystem documents its behavior.
// A preallocated extent is *unwritten*: it reads as zeros and counts as a hole.
//
// A long range takes several transactions. Each is durable before the next starts.

#include "fs/inode/inode.h"

namespace tandemfs {

// Each changes the range from `offset` towards `end_offset`, and returns the offset that it has
// reached.
Result<uint64_t> allocate_inode_range(Transaction& transaction, const Credentials& caller,
                                      InodeId id, uint64_t offset, uint64_t end_offset,
                                      bool keeps_size);
// With `keeps_blocks`, the blocks become unwritten instead of free.
Result<uint64_t> punch_inode_range(Transaction& transaction, const Credentials& caller, InodeId id,
                                   uint64_t offset, uint64_t end_offset, bool keeps_blocks,
                                   bool keeps_size);

}  // namespace tandemfs
