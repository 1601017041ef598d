#pragma once

#include "fs/inode/inode.h"

namespace tandemfs {

// Writes to a locked regular file, and stores its inode. Returns the byte count.
Result<uint64_t> write_to_inode(Transaction& transaction, const Credentials& caller, Inode& inode,
                                uint64_t offset, ByteSpan data);

// `data` has from 1 to Superblock::get_max_write_bytes bytes.
Result<WriteResult> write_inode(Transaction& transaction, const Credentials& caller, InodeId id,
                                std::optional<uint64_t> offset, ByteSpan data);

}  // namespace tandemfs
