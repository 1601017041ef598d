#pragma once

// The kernel keeps a killed caller in its call until a request that the node has read is answered.

#include "fs/node/file_system.h"
#include "fuse/handlers/request.h"

namespace tandemfs {

bool is_caller_killed(const Request& request);

// Runs `handler`, which must be one that cannot finish while the node is stalled. Fails with EINTR
// instead of starting it if the caller is killed during a stall that had begun before this call.
Task<Status> run_after_stall(FileSystem& file_system, const Request& request, Task<Status> handler);

}  // namespace tandemfs
