#pragma once

// The node process: one FileSystem served through one or more FUSE mounts.

#include <filesystem>
#include <vector>

#include "fs/node/file_system.h"
#include "net/cluster_key.h"

namespace tandemfs {

class SupervisorLink;

inline constexpr uint32_t kMaxMountPointCount = 64;

struct FuseOptions {
  // Each is a connection of its own, so the kernel does not serialize renames across them.
  std::vector<std::filesystem::path> mount_points;
  // Above this many node IDs in one mount, the kernel is asked to forget the least recently used
  // ones. Cached entries save no request, and the kernel can take quadratic time to drop a
  // directory's.
  size_t max_node_count = 4096;
  // Limit on leaving the cluster at shutdown. After it the node exits and is recovered as after
  // a crash.
  Duration unmount_timeout = std::chrono::seconds(10);
  Duration polling_duration{};           // See EventLoop::set_polling_duration.
  bool serves_rename_ioctl = false;      // See RenameChannel.
  bool protects_mount_points = false;    // See protect_mount_point.
  std::vector<std::string> mount_flags;  // "ro" and "noexec".
};

// Joins the cluster, then mounts, and serves until SIGTERM, SIGINT or an external unmount of any
// mount point. Each appears in the mount table, with type fuse.tandemfs, only once the node has
// joined. It replaces the mount of a node that was killed. If `link` has the
// connections of an earlier process, it serves those instead of mounting. Sets
// `mount_options.on_inode_unlinked`. Forks, so no other thread may hold a lock.
Status run_mount(const ClusterKey& key, MountOptions mount_options, FuseOptions fuse_options,
                 SupervisorLink& link);

}  // namespace tandemfs
