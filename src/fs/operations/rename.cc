#include "fs/operations/rename.h"

#include <unistd.h>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/directory/directory_merge.h"
#include "fs/directory/directory_times.h"
#include "fs/directory/directory_writer.h"
#include "fs/directory/rename_coalescing.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/context.h"
#include "fs/operations/name_resolution.h"

namespace tandemfs {
namespace {

Counter handover_count("fs.files_handed_over");

// Bounds the walk up a corrupt chain of parent links.
constexpr size_t kMaxAncestorCount = 65536;

// Whether `entry` is `directory` or one of its ancestors. Leaves the ancestors locked.
Result<bool> is_ancestor(EntryTarget entry, const Directory& directory) {
  if (!entry.is_directory() || is_bug_planted(PlantedBug::kSkipAncestorCheck)) {
    return false;
  }
  uint64_t address = directory.inode.get_address();
  for (size_t depth = 0; depth < kMaxAncestorCount; ++depth) {
    if (address == entry.inode_address) {
      return true;
    }
    const Inode ancestor =
        TRY(load_linked_inode(directory.get_transaction(), address, true, LockMode::kShared));
    if (ancestor.parent_address == address) {
      return false;
    }
    address = ancestor.parent_address;
  }
  return make_error(ELOOP);
}

Status check_ancestry(const Directory& source_directory, EntryTarget source,
                      const Directory& target_directory, std::optional<EntryTarget> target,
                      RenameMode mode) {
  const bool is_source_ancestor = TRY(is_ancestor(source, target_directory));
  if (is_source_ancestor) {
    return make_error(EINVAL);
  }
  if (target) {
    const bool is_target_ancestor = TRY(is_ancestor(*target, source_directory));
    if (is_target_ancestor) {
      return make_error(mode == RenameMode::kExchange ? EINVAL : ENOTEMPTY);
    }
  }
  return {};
}

// Keeps scans of a directory with several buckets from overlapping a rename within it.
Status exclude_listings(const Directory& directory) {
  const DirectoryNode root = TRY(directory.read_root(LockMode::kShared));
  if (root.has_children == 0 || is_bug_planted(PlantedBug::kSkipListingLock)) {
    return {};
  }
  return directory.get_transaction().acquire_lock(get_listing_resource(directory.inode.id),
                                                  LockMode::kSharedWrite);
}

Status check_target(const Credentials& caller, const Directory& directory, const Inode& source,
                    const std::optional<Inode>& target, RenameMode mode) {
  if (!target) {
    return check_permission(caller, directory.inode, W_OK | X_OK);
  }
  TRY(check_removal_permission(caller, directory.inode, *target));
  if (mode != RenameMode::kExchange && source.id.is_directory != target->id.is_directory) {
    return make_error(source.id.is_directory ? ENOTDIR : EISDIR);
  }
  return {};
}

// Updates `inode` for its new name in `destination`.
Status move_inode(const Credentials& caller, Inode& inode, const Directory& destination) {
  Transaction& transaction = destination.get_transaction();
  TRY(require_complete_data(inode));
  if (inode.id.is_directory && inode.parent_address != destination.inode.get_address()) {
    TRY(check_permission(caller, inode, W_OK));
    inode.parent_address = destination.inode.get_address();
  }
  inode.advance_change_time();
  inode.store_page(transaction);
  return {};
}

// Locks the source before the target's bucket, if that needs no message and may permit coalescing.
Result<std::optional<Inode>> load_source_early(EntryTarget entry, const Directory& destination,
                                               RenameMode mode) {
  Transaction& transaction = destination.get_transaction();
  const auto& session = transaction.get_session<OperationContext>();
  if (mode != RenameMode::kReplace || entry.is_directory() || !permits_coalescing(destination) ||
      session.locks->get_cached_mode(make_resource(ResourceClass::kFile, entry.inode_address)) !=
          LockMode::kExclusive) {
    return std::nullopt;
  }
  return load_entry_target(transaction, entry, LockMode::kExclusive);
}

// The target name has had `source` and lost it again, so only the removal is left to do.
Result<RenameResult> finish_coalesced_rename(const Credentials& caller, const Directory& from,
                                             HashedName source_name, const Directory& to,
                                             Inode& source) {
  Transaction& transaction = from.get_transaction();
  const bool is_one_directory = from.inode.id == to.inode.id;
  TRY(check_removal_permission(caller, from.inode, source));
  TRY(check_permission(caller, to.inode, W_OK | X_OK));
  TRY(require_complete_data(source));
  remove_link(transaction, source);
  TRY(set_directory_entry(from, source_name, std::nullopt, EntryChangeKind::kOther));
  TRY(record_directory_change(from));
  if (!is_one_directory) {
    TRY(record_directory_change(to));
  }
  return RenameResult{.source = source.id, .is_coalesced = true};
}

int count_directories(const std::optional<EntryTarget>& entry) {
  return entry && entry->is_directory() ? 1 : 0;
}

}  // namespace

void hand_over_to_consumer(Transaction& transaction, const Inode& inode) {
  auto& session = transaction.get_session<OperationContext>();
  if (session.consumption.is_reader_expected()) {
    // An idle node has no later packet that the return could share.
    const bool may_defer = session.last_call_sequence > session.journal->get_durable_sequence();
    transaction.return_after_commit(inode.get_resource(), may_defer);
    transaction.run_after_commit([&session, may_defer] {
      handover_count.add();
      session.consumption.record_early_return(may_defer);
    });
  } else {
    transaction.run_after_commit([&session] { session.consumption.record_kept_lock(); });
  }
}

bool permits_coalescing(const Directory& directory) {
  return (directory.inode.mode & S_ISVTX) == 0 &&
         !directory.get_session().node.options.optimizations.disables_rename_coalescing;
}

Status remove_overwritten_file(const Directory& directory, HashedName name, Inode& target,
                               const Inode& source) {
  Transaction& transaction = directory.get_transaction();
  TRY(announce_overwrite(directory, name));
  // Other nodes have used the name, so they will probably need its new file too.
  if (!transaction.get_guard(target.get_resource()).is_sole_holder()) {
    transaction.return_after_commit(source.get_resource());
  }
  remove_link(transaction, target);
  return {};
}

Result<bool> is_ancestor_directory(Transaction& transaction, InodeId ancestor_id,
                                   InodeId directory_id) {
  const Directory ancestor = TRY(Directory::open(transaction, ancestor_id));
  const Directory directory = TRY(Directory::open(transaction, directory_id));
  if (directory.inode.link_count == 0) {  // Its parent may have been freed.
    return ancestor_id == directory_id;
  }
  return is_ancestor(EntryTarget::from_inode(ancestor.inode), directory);
}

Result<RenameResult> rename_entry(Transaction& transaction, const Credentials& caller,
                                  const RenameRequest& request) {
  const Directory from =
      TRY(open_parent(transaction, caller, request.source_directory, request.source_name));
  const Directory to =
      TRY(open_parent(transaction, caller, request.target_directory, request.target_name));
  const bool is_one_directory = from.inode.id == to.inode.id;
  const HashedName source_name = from.make_hashed_name(request.source_name);
  const HashedName target_name = to.make_hashed_name(request.target_name);
  const bool is_exchange = request.mode == RenameMode::kExchange;
  TRY(prepare_directory_change(from));
  TRY((is_one_directory ? exclude_listings(from) : prepare_directory_change(to)));

  const auto source_entry = TRY(from.find_entry(source_name, LockMode::kExclusive));
  if (!source_entry) {
    return make_error(ENOENT);
  }
  auto locked_source = TRY(load_source_early(*source_entry, to, request.mode));
  const OverwrittenName overwritten_name{to.inode.id, target_name};
  // A coalesced rename never sees the target, and so could not compare it.
  transaction.coalescable_name =
      locked_source && locked_source->link_count == 1 && !request.expected_target
          ? &overwritten_name
          : nullptr;
  auto found_target = to.find_entry(target_name, LockMode::kExclusive);
  transaction.coalescable_name = nullptr;
  if (!found_target && found_target.error().code == kCoalesced) {
    return finish_coalesced_rename(caller, from, source_name, to, *locked_source);
  }
  const auto target_entry = TRY(std::move(found_target));
  if (target_entry && request.mode == RenameMode::kNoReplace) {
    return report_existing_name(transaction, *target_entry);
  }
  if (!target_entry && is_exchange) {
    return make_error(ENOENT);
  }
  if (!is_one_directory) {
    TRY(check_ancestry(from, *source_entry, to, target_entry, request.mode));
  }

  if (!locked_source) {
    locked_source = TRY(load_entry_target(transaction, *source_entry, LockMode::kExclusive));
  }
  Inode& source = *locked_source;
  std::optional<Inode> target;
  if (target_entry) {
    target = TRY(load_entry_target(transaction, *target_entry, LockMode::kExclusive));
  }
  const RenameResult result{source.id, target ? std::optional(target->id) : std::nullopt};
  if (request.expected_target && request.expected_target != result.target) {
    return make_error(ESTALE);
  }
  if (result.target == source.id) {
    return result;
  }
  TRY(check_removal_permission(caller, from.inode, source));
  TRY(check_target(caller, to, source, target, request.mode));
  TRY(move_inode(caller, source, to));
  if (!is_one_directory && !source.id.is_directory &&
      transaction.get_session().journal->get_dirty_sequence(source.get_resource()) != 0) {
    hand_over_to_consumer(transaction, source);
  }
  if (is_exchange) {
    TRY(move_inode(caller, *target, from));
  } else if (target && target->id.is_directory) {
    TRY(require_empty_directory(Directory(transaction, *target)));
    remove_directory_link(transaction, *target);
  } else if (target) {
    TRY(remove_overwritten_file(to, target_name, *target, source));
  }

  const auto new_source_entry = is_exchange ? target_entry : std::nullopt;
  TRY(set_directory_entry(from, source_name, new_source_entry, EntryChangeKind::kOther));
  TRY(set_directory_entry(to, target_name, source_entry, EntryChangeKind::kOther));
  const int from_change = count_directories(new_source_entry) - count_directories(source_entry);
  const int to_change = count_directories(source_entry) - count_directories(target_entry);
  if (is_one_directory) {
    TRY(record_directory_change(from, from_change + to_change));
  } else {
    TRY(record_directory_change(from, from_change));
    TRY(record_directory_change(to, to_change));
  }
  transaction.run_after_commit([&session = transaction.get_session<OperationContext>(), &request] {
    if (request.source_name == request.target_name) {
      session.rename_predictor.record_rename(request.source_directory, request.target_directory);
    }
  });
  return result;
}

}  // namespace tandemfs
