#pragma once

// The kernel opens a FIFO and connects to a socket without a request, so their permissions can be
// enforced only in the LOOKUP, which must still succeed for stat, unlink and the like.

#include "base/result.h"
#include "fs/types.h"
#include "runtime/task.h"

namespace tandemfs {

// Fails with EACCES if the thread's system call needs a permission that `caller` lacks. Returns
// whether the caller may not use the file at all. It must then get an isolated node, which leads
// to no other user's pipe or socket by any route, such as O_PATH or io_uring.
Task<Result<bool>> check_special_file_access(pid_t thread_id, const Credentials& caller,
                                             const Attributes& attributes);

}  // namespace tandemfs
