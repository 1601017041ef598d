#pragma once

// The kernel applies the reply to a LOOKUP in the caller's thread, at any time after the reply.
// This finds out that it has done so. See journal/entry-timeouts.md.

#include <sys/types.h>

#include <functional>

#include "runtime/task.h"

namespace tandemfs {

// Returns when `is_cancelled` is true, or the thread has exited, has been seen in user mode, or
// sleeps or is preempted anywhere but between a LOOKUP's reply and its use. There is no timeout.
Task<> wait_until_lookup_is_finished(pid_t thread_id, std::function<bool()> is_cancelled);

}  // namespace tandemfs
