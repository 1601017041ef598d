#pragma once

#include "fs/allocation/discard_queue.h"
#include "fs/transaction/context.h"

namespace tandemfs {

struct AllocationContext : TransactionContext {
  // Calls Discarder::start_volume_discard.
  virtual void start_volume_discard() = 0;

  DiscardQueue discards{options.discard_delay.has_value()};

 protected:
  using TransactionContext::TransactionContext;
  ~AllocationContext() = default;
};

}  // namespace tandemfs
