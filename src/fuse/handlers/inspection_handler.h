#pragma once

// Serves the ioctls of inspection_ioctl_protocol.h.

#include "fuse/handlers/context.h"

namespace tandemfs {

bool is_inspection_command(uint32_t command);

Task<Status> serve_inspection(MountContext& context, Request& request);

}  // namespace tandemfs
