#pragma once

// The transaction bodies of the operations on one inode. FileSystem documents their behavior.

#include "fs/inode/inode.h"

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

Task<Status> sync_inode(Transaction& transaction, InodeId id);

}  // namespace tandemfs
