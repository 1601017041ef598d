#pragma once

#include <vector>

#include "simulation/checker/history.h"

namespace tandemfs {

// The end of one admission of a node.
struct NodeFailure {
  enum class Type : uint8_t {
    kKilled,     // The process crashed.
    kRecovered,  // The published view shows that its journal has been replayed.
  };

  Type type = Type::kKilled;
  uint32_t node = 0;
  Timestamp timestamp;
  std::optional<Duration> readmission_time;
};

// A period in which an injected fault may have kept a node from committing its journal.
struct Impairment {
  std::optional<uint32_t> node;  // Unset: every node.
  Duration start{};
  Duration end{};

  bool affects(uint32_t node_id, Duration first, Duration last) const {
    return node.value_or(node_id) == node_id && start <= last && first <= end;
  }
};

// What happened to the cluster during a run. It decides which deviations from a fault-free
// history the promises permit.
struct FaultLog {
  // Orphans are kept for five leases after a recovery, by a clock that may drift.
  static constexpr int kGracePeriodLeases = 4;

  std::vector<NodeFailure> failures;  // In time order.
  std::vector<Impairment> impairments;
  Duration lease{};
  bool may_run_out_of_space = false;
  // The greatest difference between two readings of wall clocks that is not elapsed time.
  Duration max_wall_clock_skew{};

  bool is_impaired(uint32_t node, Duration start, Duration end) const;
  // Returns the first failure of `node` after `timestamp`, or null.
  const NodeFailure* find_next_failure(uint32_t node, Timestamp timestamp) const;
  // Returns the first kill of `node` after `timestamp`, or null.
  const NodeFailure* find_next_kill(uint32_t node, Timestamp timestamp) const;
  // Returns the kill that interrupted `operation`, or null.
  const NodeFailure* find_interruption(const Operation& operation) const;
  // Whether an inode that `operation` references may have been freed while its node was fenced.
  bool may_have_lost_references(const Operation& operation) const;
};

}  // namespace tandemfs
