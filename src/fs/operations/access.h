#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

Status check_inode_access(Transaction& transaction, const Credentials& caller, InodeId id,
                          int mask);

}  // namespace tandemfs
