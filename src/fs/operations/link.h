#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

Result<Attributes> link_inode(Transaction& transaction, const Credentials& caller, InodeId inode_id,
                              InodeId directory_id, std::string_view name);

}  // namespace tandemfs
