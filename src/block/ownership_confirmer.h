#pragma once

// Proves, without a clock, that a block server still owns its volume.
//
// A machine that is stopped with its clock resumes under a lease that seems valid, while another
// host may have taken the volume. A fence rejects its writes, but it could still answer pings and
// reads. A successor replaces the owner record before it serves, so a read of the record that finds
// this server proves that no successor had served when that read started.

#include "runtime/task.h"

namespace tandemfs {

// Belongs to one event loop.
class OwnershipConfirmer {
 public:
  virtual ~OwnershipConfirmer() = default;

  // Returns the result of a check of the owner record that started after this call did.
  virtual Task<bool> confirm_ownership() = 0;
};

}  // namespace tandemfs
