// The part of NodeLockTable that reports the node's changes and queries their summaries.

#include "lock/node_lock_table.h"

namespace tandemfs {

void NodeLockTable::start_period(LockEntry& entry, int64_t period_id) {
  send_message(LockFrameType::kPeriodStart, {entry.resource}, get_struct_bytes(period_id));
}

Task<CollectedChanges> NodeLockTable::collect_changes(ResourceId resource, int64_t period_id) {
  const SharedBytes reply =
      co_await run_query(LockFrameType::kSummaryQuery, resource, get_struct_bytes(period_id));
  co_return *ByteReader(*reply).read_struct<CollectedChanges>();
}

void NodeLockTable::handle_probe(ResourceId resource, uint64_t probe_id) {
  // Otherwise it crossed a release, which the server takes as the answer.
  if (LockEntry* entry = find_entry(resource); entry != nullptr && covers_value(entry->mode)) {
    entry->probe_id = probe_id;
    start_change_report(*entry);
  }
}

void NodeLockTable::start_change_report(LockEntry& entry) {
  if (!entry.is_reporting_changes) {
    entry.is_reporting_changes = true;
    tasks_.spawn(report_changes(entry));
  }
}

// Holders go on changing during the wait. Those changes began after the probe, so they belong to
// the next report.
Task<> NodeLockTable::report_changes(LockEntry& entry) {
  do {
    const ChangeSummary changes = std::exchange(entry.unreported_changes, {});
    Bytes tail;
    append_struct(tail, std::exchange(entry.probe_id, 0));
    append_struct(tail, changes);
    if (changes.change_count > 0) {
      co_await owner_.wait_until_durable(entry.last_change_sequence);
    }
    send_message(LockFrameType::kChanges, {entry.resource}, tail);
  } while (entry.probe_id != 0);
  entry.is_reporting_changes = false;
  advance_entry(entry);
}

}  // namespace tandemfs
