#pragma once

// The count and the latest time of the changes that nodes make while they share a lock. See
// "Change summaries" in docs/lock-protocol.md.

#include <algorithm>
#include <cstdint>

namespace tandemfs {

struct ChangeSummary {
  int64_t period_id = 0;
  int64_t latest_time_ns = 0;
  uint64_t change_count = 0;

  // Ignores `other` if it is of another period.
  void add_changes(const ChangeSummary& other) {
    if (other.period_id == period_id) {
      latest_time_ns = std::max(latest_time_ns, other.latest_time_ns);
      change_count += other.change_count;
    }
  }
};

// A lock server's answer to a summary query.
struct CollectedChanges {
  ChangeSummary summary;
  // 0 if `summary` covers the whole period. Otherwise earlier changes may be missing, and two
  // answers with the same gap_id differ by exactly the changes between them.
  uint64_t gap_id = 0;
  int64_t idle_ns = 0;  // The time since the server last received a change.
};

}  // namespace tandemfs
