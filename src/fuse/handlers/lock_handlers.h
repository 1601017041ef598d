#pragma once

// GETLK, SETLK, SETLKW and FLUSH.

#include "fs/coherence/lost_file_locks.h"
#include "fuse/handlers/context.h"

namespace tandemfs {

Writer get_writer(const Request& request, uint64_t handle, uint64_t lock_owner);

Task<Status> test_lock(MountContext& context, Request& request);
Task<Status> set_lock(MountContext& context, Request& request);
HandlerResult flush_file(MountContext& context, Request& request);

}  // namespace tandemfs
