#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

// `data` has from 1 to Superblock::get_max_write_bytes bytes.
Result<WriteResult> write_inode(Transaction& transaction, const Credentials& caller, InodeId id,
                                std::optional<uint64_t> offset, ByteSpan data);

}  // namespace tandemfs
