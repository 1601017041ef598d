#pragma once

// UNLINK, RMDIR and RENAME, which take a name from its dentry.

#include <fuse_lowlevel.h>

#include "fuse/handlers/context.h"

namespace tandemfs {

// Precedes the reply to an UNLINK or RENAME that has removed `entry`. The kernel decrements the
// link count of the node that it has looked up, which is unknown if `looked_up_node` is 0.
Task<> protect_link_counts(MountContext& context, pid_t thread_id, EntryName entry,
                           NodeId looked_up_node);

void add_removal_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
