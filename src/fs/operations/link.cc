#include "fs/operations/link.h"

#include <unistd.h>

#include "fs/directory/directory_times.h"
#include "fs/directory/directory_writer.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/name_resolution.h"

namespace tandemfs {

Task<Result<Attributes>> link_inode(Transaction& transaction, const Credentials& caller,
                                    InodeId inode_id, InodeId directory_id, std::string_view name) {
  const Directory directory = CO_TRY(co_await open_parent(transaction, caller, directory_id, name));
  const HashedName hashed_name = directory.make_hashed_name(name);
  CO_TRY(co_await prepare_directory_change(directory));
  const auto existing = CO_TRY(co_await directory.find_entry(hashed_name, LockMode::kExclusive));
  if (existing) {
    co_return make_error(EEXIST);
  }
  CO_TRY(check_permission(caller, directory.inode, W_OK | X_OK));
  if (inode_id.is_directory) {
    co_return make_error(EPERM);
  }
  Inode inode = CO_TRY(co_await load_inode(transaction, inode_id, LockMode::kExclusive));
  if (inode.link_count == 0) {
    co_return make_error(ENOENT);
  }
  CO_TRY(check_link_permission(caller, inode));
  if (inode.link_count >= kMaxLinkCount) {
    co_return make_error(EMLINK);
  }
  ++inode.link_count;
  inode.change_time_ns = get_wall_time_ns();
  inode.store(transaction);
  CO_TRY(co_await set_directory_entry(directory, hashed_name, EntryTarget::from_inode(inode),
                                      EntryChangeKind::kOther));
  CO_TRY(co_await record_directory_change(directory));
  transaction.add_reference(inode.id);
  co_return inode.get_attributes();
}

}  // namespace tandemfs
