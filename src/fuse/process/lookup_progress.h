#pragma once

// The kernel applies the reply to a LOOKUP in the caller's thread, at any time after the reply.
// This finds out from procfs that it has done so. See journal/entry-timeouts.md.

#include <sys/types.h>

#include <functional>

#include "runtime/task.h"

namespace tandemfs {

// Returns when `is_cancelled` is true, or the thread has exited or sleeps anywhere but between a
// LOOKUP's reply and its use. A thread that never sleeps must instead have been on a CPU at 50
// scheduler ticks after `has_kernel_inode` was true, since only the allocation of that inode takes
// more than a few instructions. Requires scheduler statistics.
Task<> wait_until_lookup_is_finished(pid_t thread_id, std::function<bool()> is_cancelled,
                                     std::function<bool()> has_kernel_inode);

}  // namespace tandemfs
