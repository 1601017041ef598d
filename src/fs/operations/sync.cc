#include "fs/operations/sync.h"

#include "fs/inode/inode_loader.h"

namespace tandemfs {

Task<Status> sync_inode(Transaction& transaction, InodeId id) {
  // Like every reader, this waits for the changes in progress.
  CO_TRY(co_await load_inode(transaction, id, LockMode::kShared));
  co_return {};
}

}  // namespace tandemfs
