#include "fs/operations/link.h"

#include <unistd.h>

#include "fs/directory/directory_times.h"
#include "fs/directory/directory_writer.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/name_resolution.h"

namespace tandemfs {

Result<Attributes> link_inode(Transaction& transaction, const Credentials& caller, InodeId inode_id,
                              InodeId directory_id, std::string_view name) {
  const Directory directory = TRY(open_parent(transaction, caller, directory_id, name));
  const HashedName hashed_name = directory.make_hashed_name(name);
  TRY(prepare_directory_change(directory));
  const auto existing = TRY(directory.find_entry(hashed_name, LockMode::kExclusive));
  if (existing) {
    return make_error(EEXIST);
  }
  TRY(check_permission(caller, directory.inode, W_OK | X_OK));
  if (inode_id.is_directory) {
    return make_error(EPERM);
  }
  Inode inode = TRY(load_inode(transaction, inode_id, LockMode::kExclusive));
  if (inode.link_count == 0) {
    return make_error(ENOENT);
  }
  TRY(check_link_permission(caller, inode));
  if (inode.link_count >= kMaxLinkCount) {
    return make_error(EMLINK);
  }
  ++inode.link_count;
  inode.change_time_ns = get_wall_time_ns();
  inode.store_page(transaction);
  TRY(set_directory_entry(directory, hashed_name, EntryTarget::from_inode(inode),
                          EntryChangeKind::kOther));
  TRY(record_directory_change(directory));
  transaction.add_reference(inode.id);
  return inode.get_attributes();
}

}  // namespace tandemfs
