#pragma once

// Predicts whether another node will read a file soon after this node has delivered it.
//
// That reader would revoke the file's lock and wait for two home writes, while its kernel holds the
// directory's mutex against local renames. Returning the lock with the rename avoids this, but
// gives up batched home writes, which is a loss if nobody reads. See journal/whole-workloads.md.

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tandemfs {

class ConsumptionPredictor {
 public:
  bool is_reader_expected() const { return credit_ > 0; }

  void record_kept_lock() { ++kept_lock_count_; }

  // A deferred return waits until the changes are home, and so is no dirty handoff.
  void record_early_return(bool is_deferred) {
    credit_ -= credit_ > 0 ? 1 : 0;
    pending_return_count_ += is_deferred ? 0 : 1;
  }

  // A file's lock leaves before its changes are home: by an early return, or else by a revocation.
  void record_dirty_handoff() {
    if (pending_return_count_ > 0) {
      --pending_return_count_;
    } else if (std::exchange(kept_lock_count_, 0) <= kMaxKeptLocksPerRevocation) {
      credit_ = std::min(credit_ + kReturnsPerRevocation, 4 * kReturnsPerRevocation);
    }
  }

 private:
  // The delivery after these keeps its lock, which tests the prediction again.
  static constexpr uint32_t kReturnsPerRevocation = 8;
  // Rarer revocations, as by racing renames, are no evidence of a consumer.
  static constexpr uint64_t kMaxKeptLocksPerRevocation = 4;

  uint32_t credit_ = 0;
  uint64_t kept_lock_count_ = 0;  // Since the last revocation.
  uint64_t pending_return_count_ = 0;
};

}  // namespace tandemfs
