#pragma once

#include <functional>

#include "base/result.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace tandemfs {

// How a coordinator stops the machine of a node whose lease has expired.
struct PowerFence {
  // Succeeds only once the machine can no longer resume with its present memory. Must be
  // idempotent, and may be cancelled. If it is empty, the lease alone excludes the node.
  std::function<Task<Status>(uint32_t node_id)> power_off;
  // For one call of power_off.
  Duration timeout = std::chrono::seconds(60);
};

}  // namespace tandemfs
