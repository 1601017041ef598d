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
  if (name.empty() || name == "." || name == ".." || name.find('/') != std::string_view::npos ||
      name.find('\0') != std::string_view::npos) {
    return make_error(EINVAL);
  }
  return {};
}

Status check_search(const Credentials& caller, const Inode& directory, std::string_view name) {
  TRY(check_permission(caller, directory, X_OK));
  return directory.link_count == 0 ? make_error(ENOENT) : validate_name(name);
}

}  // namespace

Result<Directory> open_parent(Transaction& transaction, const Credentials& caller, InodeId id,
                              std::string_view name) {
  Result<Directory> directory = Directory::open(transaction, id);
  if (Status status = directory ? check_search(caller, directory->inode, name) : Status();
      !status) {
    directory = tl::unexpected(std::move(status.error()));
  }
  return directory;
}

Result<Inode> load_entry_target(Transaction& transaction, EntryTarget target, LockMode mode) {
  return load_linked_inode(transaction, target.inode_address, target.is_directory(), mode);
}

tl::unexpected<Error> report_existing_name(Transaction& transaction, EntryTarget target) {
  if (!target.is_directory()) {
    TRY(load_entry_target(transaction, target, LockMode::kShared));
  }
  return make_error(EEXIST);
}

}  // namespace tandemfs
