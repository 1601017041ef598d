#pragma once

// Linux 6.1 references the pages of a direct read's buffer without pinning them. If another thread
// forks, the caller can get copies of those pages, which the reply does not reach. Data that is in
// the buffer before the reply is also in every later copy.

#include <sys/types.h>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace tandemfs {

struct DirectRead {
  pid_t thread_id = 0;
  dev_t device = 0;
  uint64_t inode_number = 0;
  uint64_t offset = 0;
};

// Precedes the reply to `read`, and stores `data` where the kernel will. Does nothing for a process
// that has had only one thread, or if the buffer is the kernel's own, as in execve and splice.
// Fails with EOPNOTSUPP if the buffer is unknown: for io_uring, AIO, a 32-bit program, a stacked
// filesystem, and a caller that the node may not trace.
Task<Status> fill_read_buffer(DirectRead read, ByteSpan data);

}  // namespace tandemfs
