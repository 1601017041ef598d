#pragma once

// Delays a node's journal records while its writes queue on their way to the array.
//
// The array's network and event loops pay for each request. Once they are saturated, one more
// record delays all others, and a record that waits takes more transactions along. Their callers
// then return together, and share the next record too. Without a queue nothing waits. See
// journal/commit-pacing.md.

#include <algorithm>

#include "journal/recent_latency.h"

namespace tandemfs {

class CommitPacer {
 public:
  void record_latency(Duration latency) {
    base_latency_ = std::min(base_latency_, latency);
    recent_latency_.add_sample(latency);
    const Duration queue_delay = get_recent_latency() - base_latency_;
    delay_ = std::clamp(kGain * (queue_delay - kToleratedDelay), Duration::zero(), base_latency_);
  }

  Duration get_recent_latency() const { return recent_latency_.get_minimum(); }

  // How long a record accepts transactions after the first has started to wait for it.
  Duration get_delay() const { return delay_; }

 private:
  // An array that is not saturated varies by this much, for example by its own group commit.
  static constexpr Duration kToleratedDelay = std::chrono::milliseconds(1);
  // A transaction waits for half the delay on average, which is then as long as the queue.
  static constexpr int kGain = 2;

  Duration base_latency_ = Duration::max();
  RecentLatency recent_latency_;
  Duration delay_{};
};

}  // namespace tandemfs
