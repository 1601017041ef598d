#pragma once

// Lets the process exit between two split appends of any of its mounts. Its append locks end with
// it, so another node's append could otherwise make one of them short.

#include <sys/types.h>

#include "runtime/wait.h"

namespace tandemfs {

// Precedes the first change of a split append, and waits while the gate is closed. `call_number` is
// the result of read_write_call_count.
Task<> begin_split_append(pid_t thread_id, uint64_t call_number);

// Closes the gate. Returns once the appends that have begun have returned, or at `deadline`.
Task<> suspend_split_appends(Instant deadline);
void resume_split_appends();

}  // namespace tandemfs
