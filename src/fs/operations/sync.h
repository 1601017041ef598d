#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

Status sync_inode(Transaction& transaction, InodeId id);

}  // namespace tandemfs
