#pragma once

#include <atomic>

#include "block/storage/file.h"

namespace tandemfs {

// The time until which this process may write a volume, on a clock that counts suspend.
// Thread-safe.
class WriteLease final : public WriteGate {
 public:
  static Instant read_clock();

  // Only one thread at a time may extend.
  void extend(Instant expiry_time) { expiry_time_ = expiry_time; }
  // Permanent.
  void revoke(Error cause);

  bool is_valid() const { return !is_revoked_ && read_clock() < expiry_time_.load(); }
  Status check_not_revoked() const { return is_revoked_ ? Status(tl::unexpect, cause_) : Status(); }

  // Blocks while the lease is expired, and fails once it is revoked. A write that the array rejects
  // with a reservation conflict revokes it.
  //
  // The process may be paused between that check and the system call. A timer therefore signals
  // the calling thread at the expiry. The handler runs before the thread's next instruction, blocks
  // until the lease is extended, and ends the process if it is revoked.
  Status run_write(const std::function<Status()>& write) override;

 private:
  // Returns false if the lease is revoked. Async-signal-safe.
  bool wait_until_valid() const;

  std::atomic<Instant> expiry_time_{};
  std::once_flag revocation_flag_;
  Error cause_;  // Constant once is_revoked_ is set.
  std::atomic<bool> is_revoked_ = false;
};

}  // namespace tandemfs
