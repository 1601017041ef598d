#pragma once

// Decides when a loop that serves several local clients sends its output.
//
// A client that has just been answered is about to make a request that sends something too. While
// other threads keep the CPUs busy, waiting for it leaves no CPU time unused and saves packets. So
// output is held until as many clients wait as at the previous send. The hold's limit grows with
// the run queues, and is zero while a CPU is idle. See journal/send-batching.md.

#include <algorithm>

#include "runtime/scheduler.h"

namespace tandemfs {

class SendBatcher {
 public:
  static constexpr Duration kHoldPerQueuedThread = std::chrono::milliseconds(2);
  static constexpr Duration kMaxHoldDuration = std::chrono::milliseconds(2);
  // After a hold for a client that has not returned. Clients without a backlog pause between calls.
  static constexpr Duration kBackoffDuration = 8 * kMaxHoldDuration;

  // Returns until when the output is held, or nullopt if it must be sent now. `waiting_count` is
  // the number of clients with an unanswered request.
  std::optional<Instant> get_hold_deadline(Instant now, size_t waiting_count,
                                           double threads_per_cpu) {
    if (previous_waiting_count_ < kMinClientCount || waiting_count >= previous_waiting_count_ ||
        now < backoff_end_) {
      return std::nullopt;
    }
    if (!hold_deadline_) {
      const auto limit = duration_cast<Duration>(kHoldPerQueuedThread * (threads_per_cpu - 1));
      hold_deadline_ = now + std::min(limit, kMaxHoldDuration);
    }
    if (now < *hold_deadline_) {
      return hold_deadline_;
    }
    backoff_end_ = now + kBackoffDuration;
    return std::nullopt;
  }

  void record_send(size_t waiting_count) {
    previous_waiting_count_ = waiting_count;
    hold_deadline_.reset();
  }

 private:
  // With fewer, a hold delays more than it saves.
  static constexpr size_t kMinClientCount = 3;

  size_t previous_waiting_count_ = 0;
  std::optional<Instant> hold_deadline_;
  Instant backoff_end_ = Instant::min();
};

}  // namespace tandemfs
