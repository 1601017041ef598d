#pragma once

#include "fs/node/file_system.h"
#include "fuse/restart/supervisor_link.h"
#include "net/event_loop.h"

namespace tandemfs {

// Ends the process when the supervisor asks for that. Its successor continues as after a crash,
// but need not wait for the lease. `file_system` is null before the node has joined.
Task<> exit_on_reload(EventLoop& loop, SupervisorLink& link, FileSystem* file_system);

}  // namespace tandemfs
