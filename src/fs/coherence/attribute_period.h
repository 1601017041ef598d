#pragma once

// A time in which no attribute of a directory can change, because this node holds its inode and its
// root page shared and trusts its lease. It needs no message, and ends as soon as any node, this
// one included, asks for either lock.

#include <functional>

#include "fs/types.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace tandemfs {

class SessionProvider;

struct AttributePeriod {
  Instant expiry;
  // Between `expiry` and the end of the trusted lease, for an invalidation by another process.
  Instant invalidation_deadline;
};

using AttributePeriodUser = std::function<Task<>(AttributePeriod)>;

// Runs `user` during such a period of `directory`, and cancels it before the locks leave or the
// session ends. Does not call it if the locks are not cached, the directory is in a shared period,
// or the node does not trust its lease.
Task<> run_attribute_period(SessionProvider& sessions, InodeId directory, AttributePeriodUser user);

}  // namespace tandemfs
