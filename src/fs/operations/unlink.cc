#include "fs/operations/unlink.h"

#include "fs/directory/directory_merge.h"
#include "fs/directory/directory_times.h"
#include "fs/directory/directory_writer.h"
#include "fs/inode/permissions.h"
#include "fs/operations/context.h"
#include "fs/operations/name_resolution.h"

namespace tandemfs {

Status remove_name(Transaction& transaction, const Credentials& caller, InodeId directory_id,
                   std::string_view name, bool is_directory,
                   std::optional<InodeId> expected_inode) {
  const Directory directory = TRY(open_parent(transaction, caller, directory_id, name));
  const HashedName hashed_name = directory.make_hashed_name(name);
  TRY(prepare_directory_change(directory));
  const auto target = TRY(directory.find_entry(hashed_name, LockMode::kExclusive));
  if (!target) {
    return make_error(ENOENT);
  }
  if (!std::exchange(transaction.has_recorded_access, true)) {
    transaction.get_session<OperationContext>().prefetcher.record_access(
        Prefetcher::Access::kRemoval, directory.inode.id, hashed_name.hash, *target);
  }
  Inode inode = TRY(load_entry_target(transaction, *target, LockMode::kExclusive));
  TRY(check_removal_permission(caller, directory.inode, inode));
  if (inode.id.is_directory != is_directory) {
    return make_error(is_directory ? ENOTDIR : EISDIR);
  }
  if (is_directory) {
    TRY(require_empty_directory(Directory(transaction, inode)));
  }
  if (expected_inode && expected_inode != inode.id) {
    return make_error(ESTALE);
  }
  (is_directory ? remove_directory_link : remove_link)(transaction, inode);
  TRY(set_directory_entry(directory, hashed_name, std::nullopt, EntryChangeKind::kOther));
  TRY(record_directory_change(directory, is_directory ? -1 : 0));
  return {};
}

}  // namespace tandemfs
