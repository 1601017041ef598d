#pragma once

#include <algorithm>

#include "runtime/scheduler.h"

namespace tandemfs {

// Measures the share of time that is covered by at least one of a set of overlapping waits.
class WaitShareMeter {
 public:
  // Records a wait that ends now.
  void record_wait(Instant start_time) {
    const Instant now = get_time();
    covered_time_ += now - std::max({start_time, last_wait_end_, interval_start_});
    last_wait_end_ = now;
  }

  // Returns the share in the last complete interval, which is at least a second long.
  uint8_t update_percent() {
    const Instant now = get_time();
    if (const Duration elapsed = now - interval_start_; elapsed >= std::chrono::seconds(1)) {
      percent_ = static_cast<uint8_t>(100 * std::exchange(covered_time_, {}) / elapsed);
      interval_start_ = now;
    }
    return percent_;
  }

 private:
  Instant interval_start_ = get_time();
  Instant last_wait_end_ = interval_start_;
  Duration covered_time_{};
  uint8_t percent_ = 0;
};

}  // namespace tandemfs
