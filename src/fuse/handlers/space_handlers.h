#pragma once

// FALLOCATE and LSEEK.

#include "fuse/handlers/context.h"

namespace tandemfs {

Task<Status> allocate_range(MountContext& context, Request& request);
Task<Status> seek_in_file(MountContext& context, Request& request);

}  // namespace tandemfs
