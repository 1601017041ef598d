#pragma once

// UNLINK, RMDIR and RENAME, which take a name from its dentry.

#include "fuse/handlers/context.h"

namespace tandemfs {

// Precedes the reply to an UNLINK or RENAME that has removed `entry`. The kernel decrements the
// link count of the node that it has looked up, which is unknown if `looked_up_node` is 0.
Task<> protect_link_counts(MountContext& context, pid_t thread_id, EntryName entry,
                           NodeId looked_up_node);

// These read the history of the caller, and call MountContext::record_end_of_walk afterwards.
Task<Status> unlink_file(MountContext& context, Request& request);
Task<Status> serve_rmdir(MountContext& context, Request& request);
HandlerResult serve_rename(MountContext& context, Request& request);

}  // namespace tandemfs
