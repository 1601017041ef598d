#pragma once

// Changes of file contents. Small writes and overwrites go through the journal. A large write to a
// hole goes directly to new blocks, durably, before the transaction that maps them. The bytes of
// the last block beyond the file's size are always zero. journal/format.md explains the data epoch.
//
// A block's checksum is in the record that maps or journals the block. A change of part of a block
// verifies the block first, and fails with EIO if it is damaged.

#include "fs/data/verified_read.h"

namespace tandemfs {

// Writes at most Superblock::get_max_write_bytes or kMaxAtomicWriteBytes, updates and stores the
// inode, and returns the byte count. That is short only if space is, and only above
// kMaxAtomicWriteBytes.
Result<uint64_t> write_file_data(Transaction& transaction, Inode& inode, uint64_t offset,
                                 ByteSpan data);

// Sets the size, and updates and stores the inode. Blocks that one transaction cannot free are
// freed through an entry of the orphan table, and before the file next grows.
Status resize_file(Transaction& transaction, Inode& inode, uint64_t size);

// Frees the next blocks that a truncation has left. Returns true if none remain, or if the inode
// has been freed.
Result<bool> continue_truncation(Transaction& transaction, InodeId id);

// Restarts the transaction, after freeing them, if a truncation has left blocks beyond the size.
Status require_finished_truncation(Transaction& transaction, const Inode& inode);

// Counts a change of the content or the extents, sets the times and stores the inode.
void store_changed_data(Transaction& transaction, Inode& inode);

// The remaining functions leave storing the inode to the caller.

// Makes the journaled data of the current epoch durable in place before the commit, so that replay
// may ignore it. A transaction that frees blocks of a file calls it before it writes data.
void end_data_epoch(Transaction& transaction, Inode& inode);

// Zeroes the range [offset, end_offset), which lies within one block. Requires an inode without a
// legacy checksum.
Status zero_block_part(Transaction& transaction, Inode& inode, uint64_t offset,
                       uint64_t end_offset);

// Maps the holes in [first_block, end_block) to unwritten extents. Returns how many blocks from
// `first_block` are now mapped, which is fewer than all only if space is short.
Result<uint64_t> preallocate_blocks(Transaction& transaction, Inode& inode, uint64_t first_block,
                                    uint64_t end_block);

}  // namespace tandemfs
