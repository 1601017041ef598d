#pragma once

// Proves, without a clock, that a block server still owns its volume.
//
// A machine that is stopped with its clock resumes under a lease that seems valid, while another
// host may have taken the volume. A fence rejects its writes, but it could still answer pings and
// reads. A successor replaces the owner record before it serves, so a read of the record that finds
// this server proves that no successor had served when that read started.

#include <functional>

#include "base/result.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace tandemfs {

// Belongs to one event loop.
class OwnershipConfirmer {
 public:
  // `check_owner_record` reads the record from the device, and fails unless it names this server.
  explicit OwnershipConfirmer(std::function<Task<Status>()> check_owner_record)
      : check_owner_record_(std::move(check_owner_record)) {}

  // Returns the result of a check that started after this call did. All calls that arrive during
  // one check share the next. Cancel a call only together with all others.
  Task<bool> confirm_ownership();

 private:
  const std::function<Task<Status>()> check_owner_record_;
  uint64_t started_check_count_ = 0;
  uint64_t finished_check_count_ = 0;
  uint64_t last_successful_check_number_ = 0;
  WaitQueue check_waiters_;
};

}  // namespace tandemfs
