#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

Result<Attributes> set_inode_attributes(Transaction& transaction, const Credentials& caller,
                                        InodeId id, AttributeChanges changes);

}  // namespace tandemfs
