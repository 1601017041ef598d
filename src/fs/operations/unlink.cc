#include "fs/operations/unlink.h"

#include "fs/directory/directory_merge.h"
#include "fs/directory/directory_times.h"
#include "fs/directory/directory_writer.h"
#include "fs/inode/permissions.h"
#include "fs/operations/context.h"
#include "fs/operations/name_resolution.h"

namespace tandemfs {

Task<Status> remove_name(Transaction& transaction, const Credentials& caller, InodeId directory_id,
                         std::string_view name, bool is_directory,
                         std::optional<InodeId> expected_inode) {
  const Directory directory = CO_TRY(co_await open_parent(transaction, caller, directory_id, name));
  const HashedName hashed_name = directory.make_hashed_name(name);
  CO_TRY(co_await prepare_directory_change(directory));
  const auto target = CO_TRY(co_await directory.find_entry(hashed_name, LockMode::kExclusive));
  if (!target) {
    co_return make_error(ENOENT);
  }
  transaction.get_session<OperationContext>().prefetcher.record_access(
      Prefetcher::Access::kRemoval, directory.inode.id, hashed_name.hash, *target);
  Inode inode = CO_TRY(co_await load_entry_target(transaction, *target, LockMode::kExclusive));
  CO_TRY(check_removal_permission(caller, directory.inode, inode));
  if (inode.id.is_directory != is_directory) {
    co_return make_error(is_directory ? ENOTDIR : EISDIR);
  }
  if (is_directory) {
    CO_TRY(co_await require_empty_directory(Directory(transaction, inode)));
  }
  if (expected_inode && expected_inode != inode.id) {
    co_return make_error(ESTALE);
  }
  remove_link(transaction, inode);
  CO_TRY(
      co_await set_directory_entry(directory, hashed_name, std::nullopt, EntryChangeKind::kOther));
  CO_TRY(co_await record_directory_change(directory, is_directory ? -1 : 0));
  co_return {};
}

}  // namespace tandemfs
