#pragma once

// File contents. Overwrites and small writes go through the journal. A large write to a hole goes
// directly to new blocks, durably, before the transaction that maps them. The bytes of the last
// block beyond the file's size are always zero. journal/format.md explains the data epoch.

#include "fs/inode.h"

namespace tandemfs {

Task<Result<Bytes>> read_file_data(Transaction& transaction, const Inode& inode, uint64_t offset,
                                   uint64_t length);

// Writes at most Superblock::get_max_write_bytes, updates and stores the inode, and returns the
// byte count, which is short only if space is.
Task<Result<uint64_t>> write_file_data(Transaction& transaction, Inode& inode, uint64_t offset,
                                       ByteSpan data);

// Sets the size, and updates and stores the inode. Blocks that one transaction cannot free are
// freed in the background, and before the file next grows.
Task<Status> resize_file(Transaction& transaction, Inode& inode, uint64_t size);

}  // namespace tandemfs
