#include "fs/operations/get_attributes.h"

#include "fs/directory/directory_times.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {

Task<Result<Attributes>> collect_attributes(Transaction& transaction, Inode inode) {
  if (inode.id.is_directory) {
    co_return co_await get_directory_attributes(Directory(transaction, std::move(inode)));
  }
  co_return inode.get_attributes();
}

Task<Result<Attributes>> get_inode_attributes(Transaction& transaction, InodeId id) {
  Inode inode = CO_TRY(co_await load_inode(transaction, id, LockMode::kShared));
  co_return co_await collect_attributes(transaction, std::move(inode));
}

}  // namespace tandemfs
