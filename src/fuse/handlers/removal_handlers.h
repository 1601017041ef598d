#pragma once

// UNLINK, RMDIR and RENAME, which take a name from its dentry.

#include "fuse/handlers/context.h"

namespace tandemfs {

// These read the history of the caller, and call MountContext::record_end_of_walk afterwards.
// For a request with `is_committed`, they make every step but the change of the volume.
Task<Status> unlink_file(MountContext& context, Request& request);
Task<Status> serve_rmdir(MountContext& context, Request& request);
HandlerResult serve_rename(MountContext& context, Request& request);

}  // namespace tandemfs
