#include "fs/operations/sync.h"

#include "fs/inode/inode_loader.h"

namespace tandemfs {

Status sync_inode(Transaction& transaction, InodeId id) {
  // Like every reader, this waits for the changes in progress.
  TRY(load_inode(transaction, id, LockMode::kShared));
  return {};
}

}  // namespace tandemfs
