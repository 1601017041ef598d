#pragma once

// Decides when a loop that serves several local clients sends its output.
//
// The loop first yields a few times to the threads that wait for its CPU. Its clients are among
// them, and their next requests then share the packets. That leaves no CPU time unused, and takes
// microseconds if no thread waits. See journal/wakeups.md.

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/scheduler.h"

namespace tandemfs {

class SendBatcher {
 public:
  static constexpr int kMaxYieldCount = 4;
  // A longer hold has probably given a whole time slice to a thread that only computes.
  static constexpr Duration kMaxHoldDuration = std::chrono::milliseconds(2);
  // Such a hold is followed by none for this multiple of its duration.
  static constexpr int kBackoffFactor = 4;

  // Returns whether the loop yields and polls instead of sending. `waiting_count` is the number of
  // clients with an unanswered request.
  bool try_yield(Instant now, size_t waiting_count) {
    if (yield_count_ == 0) {
      hold_start_ = now;
    }
    if (waiting_count < kMinClientCount || yield_count_ == kMaxYieldCount || now < backoff_end_ ||
        now - hold_start_ > kMaxHoldDuration) {
      return false;
    }
    ++yield_count_;
    return true;
  }

  // Precedes each send. Returns the time since the first yield, if there was one.
  std::optional<Duration> end_hold(Instant now) {
    if (std::exchange(yield_count_, 0) == 0) {
      return std::nullopt;
    }
    const Duration duration = now - hold_start_;
    if (duration > kMaxHoldDuration) {
      backoff_end_ = now + std::min(kBackoffFactor * duration, kMaxBackoffDuration);
    }
    return duration;
  }

 private:
  // With fewer, a hold delays more than it saves.
  static constexpr size_t kMinClientCount = 3;
  // For a hold during which the process was stopped.
  static constexpr Duration kMaxBackoffDuration = std::chrono::seconds(1);

  int yield_count_ = 0;
  Instant hold_start_;
  Instant backoff_end_ = Instant::min();
};

}  // namespace tandemfs
