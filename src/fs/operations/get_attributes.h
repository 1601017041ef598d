#pragma once

#include "fs/inode/inode.h"

namespace tandemfs {

// For a directory, adds what is stored in its root page.
Result<Attributes> collect_attributes(Transaction& transaction, Inode inode);

Result<Attributes> get_inode_attributes(Transaction& transaction, InodeId id);

}  // namespace tandemfs
