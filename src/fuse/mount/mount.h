#pragma once

// The node process: one FileSystem served through one or more FUSE mounts.

#include "fs/node/file_system.h"
#include "fuse/mount/options.h"
#include "fuse/nodes/mount_root.h"
#include "net/cluster_key.h"

namespace tandemfs {

class SupervisorLink;

// Joins the cluster, then mounts, and serves until SIGTERM, SIGINT or an external unmount of any
// mount point. Each appears in the mount table, with type fuse.tandemfs, only once the node has
// joined. It replaces the mount of a node that was killed. If `link` has the
// connections of an earlier process, it serves those instead of mounting. Sets
// `mount_options.on_inode_unlinked`. Forks, so no other thread may hold a lock.
Status run_mount(const ClusterKey& key, MountOptions mount_options, FuseOptions fuse_options,
                 SupervisorLink& link);

}  // namespace tandemfs
