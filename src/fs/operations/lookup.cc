#include "fs/operations/lookup.h"

#include "fs/directory/rename_coalescing.h"
#include "fs/operations/context.h"
#include "fs/operations/name_resolution.h"

namespace tandemfs {

Result<Attributes> look_up_name(Transaction& transaction, const Credentials& caller,
                                InodeId directory_id, std::string_view name) {
  const Directory directory = TRY(open_parent(transaction, caller, directory_id, name));
  const HashedName hashed_name = directory.make_hashed_name(name);
  directory.depend_on_name_only(hashed_name);
  const auto target = TRY(directory.find_entry(hashed_name, LockMode::kShared));
  if (!target) {
    return make_error(ENOENT);
  }
  if (!std::exchange(transaction.has_recorded_access, true)) {
    transaction.get_session<OperationContext>().prefetcher.record_access(
        Prefetcher::Access::kLookup, directory.inode.id, hashed_name.hash, *target);
  }
  if (!target->is_directory()) {
    transaction.expect_update(make_resource(ResourceClass::kFile, target->inode_address));
  }
  const Inode inode = TRY(load_entry_target(transaction, *target, LockMode::kShared));
  if (inode.id.is_directory) {
    transaction.get_session<OperationContext>().prefetcher.record_path_step(
        hashed_name.hash, inode.directory_root_address);
  } else if (caller.is_renaming) {
    TRY(hold_bucket_for_rename(directory, hashed_name, inode.get_resource()));
  }
  transaction.add_reference(inode.id);
  return inode.get_attributes();
}

}  // namespace tandemfs
