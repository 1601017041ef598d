#include "fs/operations/access.h"

#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"

namespace tandemfs {

Status check_inode_access(Transaction& transaction, const Credentials& caller, InodeId id,
                          int mask) {
  const Inode inode = TRY(load_inode(transaction, id, LockMode::kShared));
  return check_permission(caller, inode, mask);
}

}  // namespace tandemfs
