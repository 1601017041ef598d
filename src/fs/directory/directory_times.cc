#include "fs/directory/directory_times.h"

#include "base/counter.h"
#include "fs/allocation/features.h"
#include "fs/directory/directory_contention.h"
#include "fs/directory/shared_period.h"

namespace tandemfs {
namespace {

Counter yielded_root_count("fs.exclusive_roots_yielded");

// Another node counts as a concurrent writer for this long after its change.
constexpr int64_t kConcurrentWriterNs = 1'000'000'000;
constexpr uint16_t kSharingContentionLevel = 3 * kContentionStep;
// With this many other writers queued for the root, a shared period starts without further
// evidence.
constexpr uint32_t kSharingWriterCount = 3;
// Counting a subdirectory needs the root exclusively, so several nodes together make a few hundred
// a second. They stop counting above this many, as ext4 does above 65,000.
constexpr uint64_t kMaxSharedSubdirectoryCount = 256;
// A time that goes back can hide a change from a poller. Up to this lead, which covers a clock that
// was set to a local time zone, it is better to let the clocks catch up.
constexpr int64_t kMinResetLeadNs = 86'400'000'000'000;
// After this many consecutive changes, a node keeps the directory's locks.
constexpr uint8_t kSoleWriterChangeCount = 8;

bool has_other_last_writer(const DirectoryContext& session, const DirectoryView& root) {
  return root.last_writer != 0 && root.last_writer != session.node.options.node_id + 1;
}

void record_writer(const DirectoryContext& session, DirectoryView& root) {
  if (has_other_last_writer(session, root)) {
    root.migration_count = kSoleWriterChangeCount;
  } else if (root.migration_count > 0) {
    --root.migration_count;
  }
  root.last_writer = session.node.options.node_id + 1;
}

// The directory's ctime is the later of those in `inode` and in its root.
int64_t compute_next_time_ns(const Inode& inode, int64_t root_time_ns) {
  return std::max(get_wall_time_ns(),
                  std::max(inode.change_time_ns, root_time_ns) + kMinTimeStepNs);
}

uint32_t count_waiting_writers(const Directory& directory) {
  uint32_t count = 0;
  for (const LockGuard* guard : directory.list_root_guards()) {
    count = std::max(count, guard->get_waiting_writer_count());
  }
  return count;
}

bool has_local_writers(const Directory& directory, size_t count) {
  return std::ranges::any_of(directory.list_root_guards(), [count](const LockGuard* guard) {
    return guard->has_local_writers(count);
  });
}

bool should_share_root(const Directory& directory, DirectoryView& root) {
  Transaction& transaction = directory.get_transaction();
  // Readers cause waits too, so the previous change must be another node's, and recent.
  const bool follows_other_writer =
      has_other_last_writer(directory.get_session(), root) &&
      std::abs(get_wall_time_ns() - root.contention_time_ns) <= kConcurrentWriterNs;
  const bool is_contended = update_contention(transaction, root) >= kSharingContentionLevel ||
                            count_waiting_writers(directory) >= kSharingWriterCount;
  // One node's callers would otherwise wait for their buckets and inodes one at a time.
  return (is_contended && follows_other_writer) ||
         (transaction.has_waited_below_root && has_local_writers(directory, kSharingWriterCount));
}

}  // namespace

bool is_written_by_several_nodes(const DirectoryContext& session, const DirectoryView& root) {
  return root.migration_count > 0 || has_other_last_writer(session, root);
}

Status prepare_directory_change(const Directory& directory) {
  Transaction& transaction = directory.get_transaction();
  DirectoryContext& session = directory.get_session();
  const ResourceId resource = directory.get_root_resource();
  const auto lock_unless_period_starts = [&] {
    if (!transaction.counts_subdirectories) {
      transaction.allow_retry(resource);
    }
    return transaction.acquire_lock(resource, LockMode::kExclusive);
  };
  // A period may have started during the wait for the upgrade lock, whatever the hint says.
  if (!session.hints.is_shared(directory.inode.directory_root_address) &&
      transaction.find_guard(directory.get_root_upgrade_resource()) == nullptr &&
      session.locks->get_cached_mode(resource) != LockMode::kShared) {
    TRY(lock_unless_period_starts());
  }
  const DirectoryView root = TRY(directory.read_root(LockMode::kShared));
  if (!root.is_shared()) {
    if (root.has_children != 0 && root.contention_count >= kContentionStep) {
      return directory.upgrade_shared_root();
    }
    return lock_unless_period_starts();
  }
  // The period has started while this transaction was queued, and others still are.
  if ((std::ranges::any_of(directory.list_root_guards(), &LockGuard::is_revoked) ||
       has_local_writers(directory, 1)) &&
      !transaction.counts_subdirectories) {
    yielded_root_count.add();
    directory.request_retries();
    return directory.restart_without_locks();
  }
  return {};
}

Status record_directory_change(const Directory& directory, int subdirectory_count_change) {
  Transaction& transaction = directory.get_transaction();
  DirectoryContext& session = directory.get_session();
  DirectoryView root = TRY(directory.read_root(LockMode::kShared));
  const bool changes_count =
      subdirectory_count_change != 0 && root.subdirectory_count != kUnknownSubdirectoryCount;
  if (root.is_shared() && !changes_count) {
    return {};
  }
  transaction.counts_subdirectories |= changes_count;
  TRY(transaction.acquire_lock(root.resource, LockMode::kExclusive));
  if (!root.is_shared()) {
    root.modification_time_ns = root.change_time_ns =
        compute_next_time_ns(directory.inode, root.change_time_ns);
    if (root.has_children != 0 && should_share_root(directory, root)) {
      start_shared_period(directory, root);
      directory.request_retries();
      schedule_root_split(directory, root, count_waiting_writers(directory));
    }
  }
  if (changes_count) {
    root.subdirectory_count += subdirectory_count_change;
    if (root.subdirectory_count > kMaxSharedSubdirectoryCount && root.is_shared() &&
        has_other_last_writer(session, root)) {
      require_feature(transaction, kFeatureUncountedSubdirectories);
      root.subdirectory_count = kUnknownSubdirectoryCount;
    }
  }
  record_writer(session, root);
  root.store_page(transaction);
  return {};
}

Status set_directory_modification_time(const Directory& directory, int64_t time_ns) {
  Transaction& transaction = directory.get_transaction();
  DirectoryView root = TRY(directory.read_root(LockMode::kExclusive));
  if (root.is_shared()) {
    const CollectedChanges changes = TRY(collect_shared_changes(directory, root));
    end_shared_period(transaction, root, changes.summary);
  }
  root.change_time_ns = directory.inode.change_time_ns;
  root.modification_time_ns = time_ns;
  root.store_page(transaction);
  return {};
}

Status update_change_time(Transaction& transaction, Inode& inode, bool may_reset) {
  if (!inode.id.is_directory) {
    inode.change_time_ns = get_wall_time_ns();
    return {};
  }
  const Directory directory(transaction, inode);
  const DirectoryView root = TRY(directory.read_root(LockMode::kShared));
  int64_t root_time_ns = root.change_time_ns;
  if (root.is_shared()) {
    const CollectedChanges changes = TRY(collect_shared_changes(directory, root));
    root_time_ns = compute_period_time_ns(changes.summary);
  }
  inode.change_time_ns = compute_next_time_ns(inode, root_time_ns);
  if (const int64_t now_ns = get_wall_time_ns();
      may_reset && inode.change_time_ns - now_ns > kMinResetLeadNs) {
    inode.change_time_ns = now_ns;
  }
  return {};
}

Result<Attributes> get_directory_attributes(const Directory& directory) {
  DirectoryView root = TRY(directory.read_root(LockMode::kShared));
  if (root.is_shared()) {
    const int64_t time_ns = TRY(read_shared_time(directory, root));
    root.modification_time_ns = root.change_time_ns = time_ns;
  }
  Attributes attributes = directory.inode.get_attributes();
  if (directory.inode.link_count != 0 && root.subdirectory_count != kUnknownSubdirectoryCount) {
    attributes.link_count =
        static_cast<uint32_t>(std::min<uint64_t>(2 + root.subdirectory_count, UINT32_MAX));
  }
  if (root.has_children != 0) {
    attributes.is_large_directory = std::ranges::any_of(
        root.get_children(), [](const DirectoryChild& child) { return child.is_index; });
  }
  attributes.size = attributes.allocated_bytes = kBlockBytes;
  attributes.modification_time_ns = root.modification_time_ns;
  attributes.change_time_ns = std::max(attributes.change_time_ns, root.change_time_ns);
  return attributes;
}

}  // namespace tandemfs
