#include "fs/operations/access.h"

#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"

namespace tandemfs {

Task<Status> check_inode_access(Transaction& transaction, const Credentials& caller, InodeId id,
                                int mask) {
  const Inode inode = CO_TRY(co_await load_inode(transaction, id, LockMode::kShared));
  co_return check_permission(caller, inode, mask);
}

}  // namespace tandemfs
