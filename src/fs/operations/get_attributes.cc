#include "fs/operations/get_attributes.h"

#include "fs/directory/directory_times.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {

Result<Attributes> collect_attributes(Transaction& transaction, Inode inode) {
  if (inode.id.is_directory) {
    return get_directory_attributes(Directory(transaction, std::move(inode)));
  }
  return inode.get_attributes();
}

Result<Attributes> get_inode_attributes(Transaction& transaction, InodeId id) {
  Inode inode = TRY(load_inode(transaction, id, LockMode::kShared));
  return collect_attributes(transaction, std::move(inode));
}

}  // namespace tandemfs
