#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

Result<uint64_t> seek_in_inode(Transaction& transaction, InodeId id, uint64_t offset,
                               SeekTarget target);

}  // namespace tandemfs
