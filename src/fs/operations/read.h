#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

Result<Bytes> read_inode(Transaction& transaction, InodeId id, uint64_t offset, uint64_t length);

}  // namespace tandemfs
