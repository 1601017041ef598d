#pragma once

#include "fs/inode/inode.h"

namespace tandemfs {

// Fails with ESTALE if the inode has been freed.
Result<Inode> load_inode(Transaction& transaction, InodeId id, LockMode mode);
// The same into an empty `inode`, which saves a move.
Status load_inode_into(Transaction& transaction, InodeId id, LockMode mode, Inode& inode);

// Loads the inode that a directory entry or parent link, held under its lock, points to.
Result<Inode> load_linked_inode(Transaction& transaction, uint64_t address, bool is_directory,
                                LockMode mode);

}  // namespace tandemfs
