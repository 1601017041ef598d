// The members of Directory that keep its times. See journal/directory-times.md.

#include "base/counter.h"
#include "fs/allocation/features.h"
#include "fs/directory/directory_structure.h"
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
constexpr uint32_t kSoleWriterChangeCount = 8;

bool has_other_last_writer(const Session& session, const DirectoryNode& root) {
  return root.last_writer != 0 && root.last_writer != session.node.options.node_id + 1;
}

void record_writer(const Session& session, DirectoryNode& root) {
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

// The transaction's exclusive guards of the root and of its upgrade lock.
boost::container::small_vector<const LockGuard*, 2> list_root_guards(const Directory& directory) {
  boost::container::small_vector<const LockGuard*, 2> guards;
  for (const ResourceId resource :
       {directory.get_root_resource(), directory.get_root_upgrade_resource()}) {
    const LockGuard* guard = directory.get_transaction().find_guard(resource);
    if (guard != nullptr && guard->get_mode() == LockMode::kExclusive) {
      guards.push_back(guard);
    }
  }
  return guards;
}

uint32_t count_waiting_writers(const Directory& directory) {
  uint32_t count = 0;
  for (const LockGuard* guard : list_root_guards(directory)) {
    count = std::max(count, guard->get_waiting_writer_count());
  }
  return count;
}

bool should_share_root(const Directory& directory, DirectoryNode& root) {
  Transaction& transaction = directory.get_transaction();
  // Readers cause waits too, so the previous change must be another node's, and recent.
  const bool follows_other_writer =
      has_other_last_writer(transaction.get_session(), root) &&
      std::abs(get_wall_time_ns() - root.contention_time_ns) <= kConcurrentWriterNs;
  const bool is_contended = update_contention(transaction, root) >= kSharingContentionLevel ||
                            count_waiting_writers(directory) >= kSharingWriterCount;
  return is_contended && follows_other_writer;
}

Task<Status> return_success() { co_return {}; }

}  // namespace

bool is_written_by_several_nodes(const Session& session, const DirectoryNode& root) {
  return root.migration_count > 0 || has_other_last_writer(session, root);
}

// The transaction waits in at most one such queue, and afterwards holds no other lock. An ordinary
// restart would take its earlier locks again, such as another root exclusively, before it could see
// that it needs none of them.
Task<Status> Directory::upgrade_shared_root() const {
  Transaction& transaction = *transaction_;
  if (transaction.find_guard(transaction.root_upgrade_resource) != nullptr) {
    transaction.return_after_commit(transaction.root_upgrade_resource);
  } else if (transaction.get_guard(get_root_resource()).get_mode() != LockMode::kExclusive) {
    transaction.root_upgrade_resource = get_root_upgrade_resource();
    transaction.allow_retry(transaction.root_upgrade_resource);
    co_return transaction.restart_with_lock(transaction.root_upgrade_resource);
  }
  co_return co_await transaction.lock(get_root_resource(), LockMode::kExclusive);
}

void Directory::request_retries() const {
  for (const LockGuard* guard : list_root_guards(*this)) {
    guard->record_overwrite(std::string(kRetryKey));
  }
}

Task<Status> Directory::prepare_change() const {
  Session& session = transaction_->get_session();
  const ResourceId resource = get_root_resource();
  const auto lock_unless_period_starts = [&] {
    if (!transaction_->counts_subdirectories) {
      transaction_->allow_retry(resource);
    }
    return transaction_->lock(resource, LockMode::kExclusive);
  };
  // A period may have started during the wait for the upgrade lock, whatever the hint says.
  if (!session.hints.is_shared(inode.directory_root_address) &&
      transaction_->find_guard(get_root_upgrade_resource()) == nullptr &&
      session.locks->get_cached_mode(resource) != LockMode::kShared) {
    CO_TRY(co_await lock_unless_period_starts());
  }
  const DirectoryNode root = CO_TRY(co_await read_root(LockMode::kShared));
  if (!root.is_shared()) {
    if (root.has_children != 0 && root.contention_count >= kContentionStep) {
      co_return co_await upgrade_shared_root();
    }
    co_return co_await lock_unless_period_starts();
  }
  // The period has started while this node was queued, and others still are.
  if (std::ranges::any_of(list_root_guards(*this), &LockGuard::is_revoked) &&
      !transaction_->counts_subdirectories) {
    yielded_root_count.add();
    request_retries();
    co_return transaction_->restart_after(return_success);
  }
  co_return {};
}

Task<Status> Directory::record_change(int subdirectory_count_change) const {
  Session& session = transaction_->get_session();
  const bool changes_count = subdirectory_count_change != 0 && has_subdirectory_count_;
  if (shared_period_id_ && !changes_count) {
    co_return {};
  }
  transaction_->counts_subdirectories |= changes_count;
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kExclusive));
  if (!root.is_shared()) {
    root.modification_time_ns = root.change_time_ns =
        compute_next_time_ns(inode, root.change_time_ns);
    if (root.has_children != 0 && should_share_root(*this, root)) {
      start_shared_period(*this, root);
      request_retries();
      schedule_root_split(*this, root, count_waiting_writers(*this));
    }
  }
  if (changes_count) {
    root.subdirectory_count += subdirectory_count_change;
    if (root.subdirectory_count > kMaxSharedSubdirectoryCount && root.is_shared() &&
        has_other_last_writer(session, root)) {
      CO_TRY(co_await require_feature(session, kFeatureUncountedSubdirectories));
      root.subdirectory_count = kUnknownSubdirectoryCount;
    }
  }
  record_writer(session, root);
  root.store(*transaction_);
  co_return {};
}

Task<Status> Directory::set_modification_time(int64_t time_ns) const {
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kExclusive));
  if (root.is_shared()) {
    const CollectedChanges changes = CO_TRY(co_await collect_shared_changes(*this, root));
    end_shared_period(*transaction_, root, changes.summary);
  }
  root.change_time_ns = inode.change_time_ns;
  root.modification_time_ns = time_ns;
  root.store(*transaction_);
  co_return {};
}

Task<Status> update_change_time(Transaction& transaction, Inode& inode, bool may_reset) {
  if (!inode.id.is_directory) {
    inode.change_time_ns = get_wall_time_ns();
    co_return {};
  }
  const Directory directory(transaction, inode);
  const DirectoryNode root = CO_TRY(co_await directory.read_root(LockMode::kShared));
  int64_t root_time_ns = root.change_time_ns;
  if (root.is_shared()) {
    const CollectedChanges changes = CO_TRY(co_await collect_shared_changes(directory, root));
    root_time_ns = compute_period_time_ns(changes.summary);
  }
  inode.change_time_ns = compute_next_time_ns(inode, root_time_ns);
  if (const int64_t now_ns = get_wall_time_ns();
      may_reset && inode.change_time_ns - now_ns > kMinResetLeadNs) {
    inode.change_time_ns = now_ns;
  }
  co_return {};
}

Task<Result<Attributes>> Directory::get_attributes() const {
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kShared));
  if (root.is_shared()) {
    const int64_t time_ns = CO_TRY(co_await read_shared_time(*this, root));
    root.modification_time_ns = root.change_time_ns = time_ns;
  }
  Attributes attributes = inode.get_attributes();
  if (inode.link_count != 0 && root.subdirectory_count != kUnknownSubdirectoryCount) {
    attributes.link_count =
        static_cast<uint32_t>(std::min<uint64_t>(2 + root.subdirectory_count, UINT32_MAX));
  }
  if (root.has_children != 0) {
    attributes.is_large_directory = std::ranges::any_of(
        CO_TRY(root.get_children()), [](const DirectoryChild& child) { return child.is_index; });
  }
  attributes.size = attributes.allocated_bytes = kBlockBytes;
  attributes.modification_time_ns = root.modification_time_ns;
  attributes.change_time_ns = std::max(attributes.change_time_ns, root.change_time_ns);
  co_return attributes;
}

}  // namespace tandemfs
