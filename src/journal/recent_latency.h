#pragma once

#include <algorithm>
#include <array>

#include "runtime/scheduler.h"

namespace tandemfs {

// The least of the last four latencies. It ignores single slow requests, and falls as soon as a
// queue has drained.
class RecentLatency {
 public:
  void add_sample(Duration latency) { samples_[sample_count_++ % samples_.size()] = latency; }

  // Zero before the fourth sample.
  Duration get_minimum() const { return std::ranges::min(samples_); }

 private:
  std::array<Duration, 4> samples_{};
  size_t sample_count_ = 0;
};

}  // namespace tandemfs
