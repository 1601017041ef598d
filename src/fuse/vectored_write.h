#pragma once

// The kernel ends a WRITE after 256 pages or segments, however small they are, and sends the next
// only after the reply. To be atomic, such a call must be written whole by its first request.

#include <sys/types.h>

#include "base/bytes.h"
#include "runtime/task.h"

namespace tandemfs {

// Returns all data of the thread's call, if its unanswered WRITE of `prefix` at `offset` is the
// first of several. Evaluates to an empty value for an append, for a call of more than
// kMaxAtomicWriteBytes, and if procfs does not show the call.
Task<Bytes> read_split_write(pid_t thread_id, uint64_t offset, ByteSpan prefix);

}  // namespace tandemfs
