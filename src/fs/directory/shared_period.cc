#include "fs/directory/shared_period.h"

#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/directory/bucket_reader.h"

namespace tandemfs {
namespace {

Counter started_period_count("fs.shared_periods_started");
Counter ended_period_count("fs.shared_periods_ended");
Counter scan_count("fs.shared_period_scans");

// A period without a change for this long ends, so that a stat again needs no message.
constexpr Duration kIdleTimeout = std::chrono::milliseconds(400);
// Limits the difference between the mtime and the latest change to 4 ms. Further counts would not
// advance the time, so a stat that finds this many starts a new period before it reports it.
constexpr uint64_t kMaxChangeCount = 4'000;

int64_t get_count_offset_ns(const ChangeSummary& summary) {
  if (is_bug_planted(PlantedBug::kSkipChangeCount)) {
    return 0;
  }
  return static_cast<int64_t>(std::min(summary.change_count, kMaxChangeCount)) * kMinTimeStepNs;
}

// Also waits until the offset for the change count no longer puts the time in the future.
Task<Result<CollectedChanges>> run_query(LockClient& locks, ResourceId root, int64_t period_id) {
  const CollectedChanges changes = co_await locks.collect_changes(root, period_id);
  const int64_t delay_ns = std::min(compute_period_time_ns(changes.summary) - get_wall_time_ns(),
                                    get_count_offset_ns(changes.summary));
  if (delay_ns > 0) {
    co_await sleep_for(Duration(delay_ns));
  }
  co_return changes;
}

// Returns the result of a query that has started under the transaction's current guard of the root.
Result<CollectedChanges> query_changes(const Directory& directory, int64_t period_id) {
  Transaction& transaction = directory.get_transaction();
  const ResourceId root = directory.get_root_resource();
  auto& changes = transaction.get_state<std::optional<CollectedChanges>>(
      {root, static_cast<uint64_t>(period_id),
       static_cast<uint64_t>(transaction.get_guard(root).get_mode())});
  if (changes) {
    return *changes;
  }
  return transaction.restart_for_result(changes,
                                        run_query(*directory.get_session().locks, root, period_id));
}

using PeriodStep = std::function<Status(const Directory&, DirectoryView& root)>;

// Runs `step` in a transaction that holds the root in `mode`. Returns false instead if the period
// has ended.
Task<Result<bool>> run_in_period(DirectoryContext& session, InodeId id, int64_t period_id,
                                 LockMode mode, PeriodStep step) {
  co_return co_await run_transaction(session, [&](Transaction& transaction) -> Result<bool> {
    const Directory directory = TRY(Directory::open(transaction, id));
    if (directory.inode.link_count == 0) {
      return false;
    }
    DirectoryView root = TRY(directory.read_root(mode));
    if (!root.is_shared() || root.change_time_ns != period_id) {
      return false;
    }
    TRY(step(directory, root));
    return true;
  });
}

// Without this task, which ends with its node, a later stat ends the period.
Task<> end_period_when_idle(DirectoryContext& session, InodeId id, int64_t period_id) {
  const auto read_time = [](const Directory& directory, DirectoryView& root) -> Status {
    TRY(read_shared_time(directory, root));
    return {};
  };
  for (Result<bool> is_running = true; is_running.value_or(false);) {
    co_await sleep_for(kIdleTimeout);
    is_running = co_await run_in_period(session, id, period_id, LockMode::kShared, read_time);
  }
}

// A split leaves a bucket's changes at the start of its range, so only a merge could make the scan
// miss or repeat any.
Task<ChangeSummary> sum_bucket_changes(DirectoryContext& session, const Inode& inode,
                                       const DirectoryNode& root) {
  scan_count.add();
  ChangeSummary summary{root.change_time_ns};
  BucketReader reader(session, inode, root);
  reader.include_empty_buckets();
  for (uint64_t hash = 0; hash <= kMaxNameHash;) {
    const Result<DirectoryNode> bucket = co_await reader.read_bucket(hash);
    if (!bucket) {  // A corrupt page, which has been logged, must not make every stat fail.
      summary.add_changes({summary.period_id, get_wall_time_ns(), 1});
      break;
    }
    summary.add_changes(get_bucket_changes(*bucket));
    hash = bucket->last_hash + 1;
  }
  co_return summary;
}

// Replaces a period whose summary has a gap by one that starts at the directory's time. Writers
// continue during the scan. Their changes may be counted twice, which is harmless, because no stat
// returns between the gap and the new period.
Task<Status> recover_period(DirectoryContext& session, InodeId id, ResourceId upgrade_resource,
                            int64_t period_id) {
  // Excludes merges, and scans by other nodes.
  const LockGuard guard =
      co_await session.locks->acquire_unless_overwritten(upgrade_resource, kRetryKey);
  if (!guard) {
    co_return {};
  }
  guard.record_overwrite(std::string(kRetryKey));
  Inode inode;
  DirectoryNode initial_root;
  CollectedChanges initial_changes;
  const auto read_initial_state = [&](const Directory& directory, DirectoryView& root) -> Status {
    inode = directory.inode;
    initial_root = root;
    initial_changes = TRY(query_changes(directory, period_id));
    return {};
  };
  CO_TRY(co_await run_in_period(session, id, period_id, LockMode::kShared, read_initial_state));
  if (initial_changes.gap_id == 0) {
    co_return {};
  }
  const ChangeSummary scanned_summary = co_await sum_bucket_changes(session, inode, initial_root);
  const auto replace_period = [&](const Directory& directory, DirectoryView& root) -> Status {
    CollectedChanges changes = TRY(query_changes(directory, period_id));
    if (changes.gap_id == initial_changes.gap_id) {
      changes.summary.change_count -= initial_changes.summary.change_count;
      changes.summary.add_changes(scanned_summary);
      end_shared_period(directory.get_transaction(), root, changes.summary);
      start_shared_period(directory, root);
      root.store_page(directory.get_transaction());
    }
    return {};
  };
  CO_TRY(co_await run_in_period(session, id, period_id, LockMode::kExclusive, replace_period));
  co_return {};
}

}  // namespace

int64_t compute_period_time_ns(const ChangeSummary& summary) {
  return std::max(summary.period_id, summary.latest_time_ns) + get_count_offset_ns(summary);
}

void start_shared_period(const Directory& directory, DirectoryView& root) {
  root.sharing_state = kInSharedPeriod;
  Transaction& transaction = directory.get_transaction();
  transaction.run_after_commit([&transaction, id = directory.inode.id, resource = root.resource,
                                period_id = root.change_time_ns] {
    started_period_count.add();
    transaction.get_guard(resource).start_period(period_id);
    auto& session = transaction.get_session<DirectoryContext>();
    session.scope.spawn(end_period_when_idle(session, id, period_id));
  });
}

void end_shared_period(Transaction& transaction, DirectoryFields& root,
                       const ChangeSummary& summary) {
  root.modification_time_ns = root.change_time_ns = compute_period_time_ns(summary);
  root.sharing_state = 0;
  root.contention_count = kContentionStep;  // The writers may only have been delayed.
  // If a crash restored the period, its buckets might not reproduce or advance the reported time.
  transaction.require_durability();
  transaction.run_after_commit([] { ended_period_count.add(); });
}

void record_shared_change(const Directory& directory, int64_t period_id, DirectoryView& bucket) {
  Transaction& transaction = directory.get_transaction();
  const auto is_counted = [&transaction, resource = directory.get_root_resource(), period_id] {
    return transaction.get_guard(resource).has_unreported_change(period_id);
  };
  // The directory's ctime is the later of its inode's and the period's.
  ChangeSummary change{period_id, std::max(get_wall_time_ns(), directory.inode.change_time_ns), 1};
  if (is_counted()) {
    change.change_count = 0;
    transaction.require_at_commit(is_counted);  // A stat may intervene.
  }
  ChangeSummary bucket_changes = change;
  bucket_changes.add_changes(get_bucket_changes(bucket));
  set_bucket_changes(bucket, bucket_changes);
  transaction.run_after_commit([=, &transaction, resource = directory.get_root_resource()] {
    transaction.get_guard(resource).record_change(
        change, transaction.get_session().journal->get_appended_sequence());
  });
}

Result<CollectedChanges> collect_shared_changes(const Directory& directory,
                                                const DirectoryView& root) {
  const int64_t period_id = root.change_time_ns;
  const CollectedChanges changes = TRY(query_changes(directory, period_id));
  if (changes.gap_id == 0) {
    return changes;
  }
  Transaction& transaction = directory.get_transaction();
  return transaction.restart_after(
      std::bind_front(recover_period, std::ref(transaction.get_session<DirectoryContext>()),
                      directory.inode.id, directory.get_root_upgrade_resource(), period_id));
}

Result<int64_t> read_shared_time(const Directory& directory, DirectoryView root) {
  Transaction& transaction = directory.get_transaction();
  // Only a query that starts under kExclusive returns the final summary.
  const bool is_exclusive = transaction.get_guard(root.resource).get_mode() == LockMode::kExclusive;
  const CollectedChanges changes = TRY(collect_shared_changes(directory, root));
  const bool is_idle = Duration(changes.idle_ns) >= kIdleTimeout;
  if (is_idle || changes.summary.change_count >= kMaxChangeCount) {
    if (!is_exclusive) {
      TRY(directory.upgrade_shared_root());
      return make_error(kRestart);
    }
    end_shared_period(transaction, root, changes.summary);
    if (!is_idle) {
      start_shared_period(directory, root);
    }
    root.store_page(transaction);
  }
  // Also if another node has ended the period meanwhile: all of its pollers may be queued.
  directory.request_retries();
  return compute_period_time_ns(changes.summary);
}

}  // namespace tandemfs
