#pragma once

// The write, pwrite or vectored write of a thread that has an unanswered WRITE.

#include <sys/types.h>

#include <optional>

#include "base/bytes.h"
#include "runtime/task.h"

namespace tandemfs {

struct WriteCall {
  uint32_t descriptor = 0;
  std::optional<uint64_t> offset;  // Otherwise the call uses the descriptor's position.
  uint64_t flags = 0;              // Of pwritev2.
  uint64_t byte_count = 0;         // 0 for a vectored write.
  uint64_t segments_address = 0;
  uint64_t segment_count = 0;
  bool is_32_bit = false;
};

// Evaluates to nullopt for any other call. Reads only the registers, so the request is known to be
// of that call only once identify_write_call has succeeded.
Task<std::optional<WriteCall>> inspect_write_call(pid_t thread_id);

// The number of such calls that the thread has finished.
std::optional<uint64_t> read_write_call_count(pid_t thread_id);

// Returns a hash that identifies the call in progress, which writes through the FUSE file `handle`.
// The thread ID and that count do not: a new thread can reuse the ID, and so does one that replaces
// its group's leader by execve. The first has another start time, and the second other registers.
// Evaluates to nullopt unless the kernel stack shows that the request is from within such a call.
Task<std::optional<uint64_t>> identify_write_call(pid_t thread_id, uint64_t handle);

// Returns the data of a vectored write, or none if it is unreadable or exceeds `max_bytes`.
Task<Bytes> read_write_call_data(pid_t thread_id, WriteCall call, uint64_t max_bytes);

// For a thread in any state. Evaluates to false if it is blocked outside the kernel's transfer
// loop, or has exited.
Task<bool> may_be_in_direct_transfer(pid_t thread_id);

}  // namespace tandemfs
