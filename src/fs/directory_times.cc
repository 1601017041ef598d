// The members of Directory that keep its times. See journal/directory-times.md.

#include "base/counter.h"
#include "fs/directory_structure.h"
#include "fs/features.h"
#include "fs/window_time.h"

namespace tandemfs {
namespace {

Counter window_open_count("fs.write_windows_opened");
Counter window_close_count("fs.write_windows_closed");
Counter window_renewal_count("fs.write_window_renewals");
Counter stored_limit_count("fs.window_time_limits_stored");
Counter yielded_root_count("fs.exclusive_roots_yielded");

constexpr int64_t kWindowNs = 1'000'000'000;
// A writer this soon after the end of a window extends it, and a later one closes it.
constexpr int64_t kWindowExtensionNs = kWindowNs / 10;
// A change renews a window of this age, plus an offset for each node of up to kRenewalSpreadNs.
constexpr int64_t kMinRenewalAgeNs = kWindowNs * 7 / 10;
constexpr int64_t kRenewalSpreadNs = kWindowNs / 5;
constexpr uint16_t kWindowContentionLevel = 3 * kContentionStep;
// With this many other writers queued for the root, a window opens without further evidence.
constexpr uint32_t kWindowWriterCount = 3;
// Counting a subdirectory needs the root exclusively, so several nodes together make a few hundred
// a second. They stop counting above this many, as ext4 does above 65,000.
constexpr uint64_t kMaxSharedSubdirectoryCount = 256;
// After this many consecutive changes, a node keeps the directory's locks.
constexpr uint32_t kSoleWriterChangeCount = 8;

// A node whose clock is further behind the opener's treats the window as ended. Otherwise one fast
// clock would keep a quiet directory's time advancing for as long as it is ahead.
constexpr int64_t kMaxClockLagNs = kWindowNs / 4;

// The time since the window was opened by this node's clock, or past its end if implausible.
int64_t get_window_age_ns(const DirectoryNode& root) {
  const int64_t age_ns = get_wall_time_ns() - (root.write_window_end_ns - kWindowNs);
  return age_ns < -kMaxClockLagNs ? 2 * kWindowNs : std::max<int64_t>(age_ns, 0);
}

// Whether a change may leave the root page as it is.
bool is_in_window(const DirectoryNode& root) {
  return get_window_age_ns(root) < kWindowNs + kWindowExtensionNs;
}

// Nodes renew a window at different times, so that usually only one starts a renewal.
bool is_window_ending(const Session& session, const DirectoryNode& root) {
  return get_window_age_ns(root) >=
         kMinRenewalAgeNs + session.node.options.node_id % 64 * (kRenewalSpreadNs / 64);
}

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

void advance_times(DirectoryNode& root, int64_t time_ns = get_wall_time_ns()) {
  root.change_time_ns = std::max(time_ns, root.change_time_ns + 1);
  root.modification_time_ns = root.change_time_ns;
}

// Sets the times to the end of the window, which is later than any time reported within it.
void close_write_window(DirectoryNode& root) {
  if (root.write_window_end_ns != 0) {
    window_close_count.add();
    root.modification_time_ns = root.change_time_ns = get_window_time_limit_ns(root);
    root.write_window_end_ns = 0;
    root.contention_count = kContentionStep;  // The writers may only have been delayed.
  }
}

// Starts or extends the window as of `change_time_ns`, when an entry changed.
void open_write_window(DirectoryNode& root, int64_t change_time_ns = get_wall_time_ns()) {
  window_open_count.add();
  if (change_time_ns + kWindowNs < root.write_window_end_ns) {  // The opener's clock is ahead.
    root.change_time_ns = get_window_time_limit_ns(root);
  }
  advance_times(root, change_time_ns);
  root.write_window_end_ns = change_time_ns + kWindowNs;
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

// Otherwise each queued node would take a turn of a round trip, only to find its work done.
void request_retries(const Directory& directory) {
  for (const LockGuard* guard : list_root_guards(directory)) {
    guard->record_overwrite(std::string(kRetryKey));
  }
}

bool should_open_window(const Directory& directory, DirectoryNode& root) {
  Transaction& transaction = directory.get_transaction();
  // Readers cause waits too, so the previous change must be another node's, and recent. Changes in
  // a window leave no time, but the first stat after its end would have closed it.
  const Session& session = transaction.get_session();
  const bool follows_other_writer =
      root.write_window_end_ns != 0
          ? is_written_by_several_nodes(session, root)
          : has_other_last_writer(session, root) &&
                std::abs(get_wall_time_ns() - root.contention_time_ns) <= kWindowNs;
  const bool is_contended = update_contention(transaction, root) >= kWindowContentionLevel ||
                            count_waiting_writers(directory) >= kWindowWriterCount;
  return is_contended && follows_other_writer;
}

Task<Status> renew_write_window(Transaction& transaction, InodeId id) {
  Session& session = transaction.get_session();
  const Directory directory = CO_TRY(co_await Directory::open(transaction, id));
  if (directory.inode.link_count == 0) {
    co_return {};
  }
  DirectoryNode root = CO_TRY(co_await directory.read_root(LockMode::kShared));
  const int64_t change_time_ns = session.pending_window_renewals.at(id);
  // A stat that has closed the window has also accounted for the change.
  if (root.write_window_end_ns == 0 ||
      change_time_ns < root.write_window_end_ns - kWindowNs + kMinRenewalAgeNs) {
    co_return {};
  }
  CO_TRY(co_await directory.upgrade_shared_root());
  open_write_window(root, change_time_ns);
  request_retries(directory);
  record_writer(session, root);
  root.store(transaction);
  // No stat may report a time beyond the old end before the new one is durable.
  transaction.require_durability();
  co_return {};
}

Task<> run_window_renewal(Session& session, InodeId id) {
  window_renewal_count.add();
  // Without the renewal, the next change or stat closes the window.
  std::ignore = co_await run_transaction(
      session, [=](Transaction& transaction) { return renew_write_window(transaction, id); });
  session.pending_window_renewals.erase(id);
}

void schedule_window_renewal(Session& session, InodeId id) {
  if (session.pending_window_renewals.insert_or_assign(id, get_wall_time_ns()).second) {
    session.scope.spawn(run_window_renewal(session, id));
  }
}

// Sets the times of `root`, which has a window, to those that a stat reports.
Task<Status> resolve_window_time(const Directory& directory, DirectoryNode& root) {
  Transaction& transaction = directory.get_transaction();
  if (get_window_age_ns(root) < kWindowNs) {
    const int64_t limit_ns = get_window_time_limit_ns(root);
    const int64_t time_ns = co_await advance_window_time(*transaction.get_session().locks, root);
    root.modification_time_ns = root.change_time_ns = time_ns;
    if (time_ns < limit_ns) {
      co_return {};
    }
    CO_TRY(co_await directory.upgrade_shared_root());
    stored_limit_count.add();
  } else {
    // From now on, every change must update the times.
    CO_TRY(co_await directory.upgrade_shared_root());
    close_write_window(root);
  }
  root.store(transaction);
  request_retries(directory);
  // If a crash restored the old window, a change in it would leave the reported time as it is.
  transaction.require_durability();
  co_return {};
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

Task<Status> Directory::prepare_change() const {
  Session& session = transaction_->get_session();
  const ResourceId resource = get_root_resource();
  const auto lock_unless_window_opens = [&] {
    if (!transaction_->counts_subdirectories) {
      transaction_->allow_retry(resource);
    }
    return transaction_->lock(resource, LockMode::kExclusive);
  };
  if (!session.hints.is_shared(inode.directory_root_address) &&
      session.locks->get_cached_mode(resource) != LockMode::kShared) {
    CO_TRY(co_await lock_unless_window_opens());
  }
  const DirectoryNode root = CO_TRY(co_await read_root(LockMode::kShared));
  if (!is_in_window(root)) {
    if (root.has_children != 0 &&
        (root.write_window_end_ns != 0 || root.contention_count >= kContentionStep)) {
      co_return co_await upgrade_shared_root();
    }
    co_return co_await lock_unless_window_opens();
  }
  // The window has opened while this node was queued, and others still are. A root without children
  // holds the names, so the transaction would only ask for it again.
  if (std::ranges::any_of(list_root_guards(*this), &LockGuard::is_revoked) &&
      !transaction_->counts_subdirectories && root.has_children != 0) {
    yielded_root_count.add();
    request_retries(*this);
    co_return transaction_->restart_after(return_success);
  }
  is_window_ending_ = is_window_ending(session, root);
  has_subdirectory_count_ = root.subdirectory_count != kUnknownSubdirectoryCount;
  co_return {};
}

Task<Status> Directory::record_change(int subdirectory_count_change) const {
  Session& session = transaction_->get_session();
  const bool changes_count = subdirectory_count_change != 0 && has_subdirectory_count_;
  // A window stays valid until it is closed, even after its end, so the shared lock suffices.
  if (!changes_count &&
      transaction_->get_guard(get_root_resource()).get_mode() == LockMode::kShared) {
    if (is_window_ending_) {
      transaction_->run_after_commit(
          [&session, id = inode.id] { schedule_window_renewal(session, id); });
    }
    co_return {};
  }
  transaction_->counts_subdirectories |= changes_count;
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kExclusive));
  const bool was_in_window = is_in_window(root);
  if (was_in_window && !is_window_ending(session, root)) {
    if (!changes_count) {
      co_return {};
    }
  } else if (root.has_children != 0 && (was_in_window || should_open_window(*this, root))) {
    open_write_window(root);
    request_retries(*this);
    if (!was_in_window) {
      schedule_root_split(*this, root, count_waiting_writers(*this));
    }
  } else {
    close_write_window(root);
    advance_times(root);
  }
  if (root.subdirectory_count != kUnknownSubdirectoryCount) {
    root.subdirectory_count += subdirectory_count_change;
    if (changes_count && root.subdirectory_count > kMaxSharedSubdirectoryCount &&
        root.write_window_end_ns != 0 && has_other_last_writer(session, root)) {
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
  close_write_window(root);
  root.modification_time_ns = time_ns;
  root.store(*transaction_);
  co_return {};
}

Task<Result<Attributes>> Directory::get_attributes() const {
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kShared));
  if (root.write_window_end_ns != 0) {
    CO_TRY(co_await resolve_window_time(*this, root));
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
