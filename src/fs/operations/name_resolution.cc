#include "fs/operations/name_resolution.h"

#include <unistd.h>

#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"

namespace tandemfs {
namespace {

Status validate_name(std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    return make_error(ENAMETOOLONG);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return make_error(EINVAL);
  }
  return {};
}

}  // namespace

Result<Directory> open_parent(Transaction& transaction, const Credentials& caller, InodeId id,
                              std::string_view name) {
  Directory directory = TRY(Directory::open(transaction, id));
  TRY(check_permission(caller, directory.inode, X_OK));
  if (directory.inode.link_count == 0) {
    return make_error(ENOENT);
  }
  TRY(validate_name(name));
  return directory;
}

Result<Inode> load_entry_target(Transaction& transaction, EntryTarget target, LockMode mode) {
  return load_linked_inode(transaction, target.inode_address, target.is_directory(), mode);
}

}  // namespace tandemfs
