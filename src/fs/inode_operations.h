#pragma once

// The transaction bodies of the operations on one inode. FileSystem documents their behavior.

#include "fs/inode.h"

namespace tandemfs {

Task<Result<Attributes>> get_inode_attributes(Transaction& transaction, InodeId id);

Task<Result<Attributes>> set_inode_attributes(Transaction& transaction, const Credentials& caller,
                                              InodeId id, AttributeChanges changes);

Task<Status> check_inode_access(Transaction& transaction, const Credentials& caller, InodeId id,
                                int mask);

Task<Result<Bytes>> read_inode(Transaction& transaction, InodeId id, uint64_t offset,
                               uint64_t length);

// `data` has from 1 to Superblock::get_max_write_bytes bytes.
Task<Result<WriteResult>> write_inode(Transaction& transaction, const Credentials& caller,
                                      InodeId id, std::optional<uint64_t> offset, ByteSpan data);

struct BufferSuffix {
  SharedBytes buffer;
  size_t start_index = 0;
};

// Repeats a write that found `data_change_count` and removed `cleared_bits` from the mode.
Redo make_write_redo(InodeId id, uint64_t data_change_count, uint64_t offset, BufferSuffix data,
                     uint32_t cleared_bits);

Task<Status> sync_inode(Transaction& transaction, InodeId id, OpenFile file);

}  // namespace tandemfs
