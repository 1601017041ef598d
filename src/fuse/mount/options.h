#pragma once

#include <filesystem>
#include <vector>

#include "runtime/scheduler.h"

namespace tandemfs {

struct FuseOptions {
  // Each is a connection of its own, so the kernel does not serialize renames across them.
  std::vector<std::filesystem::path> mount_points;
  // Above this many node IDs in one mount, the kernel is asked to forget the least recently used
  // ones. Cached entries save no request, and the kernel can take quadratic time to drop a
  // directory's.
  size_t max_node_count = 4096;
  // Limit on leaving the cluster at shutdown, without the time in which the node serves the calls
  // in progress. After it the node exits and is recovered as after a crash.
  Duration unmount_timeout = std::chrono::seconds(10);
  Duration polling_duration{};           // See EventLoop::set_polling_duration.
  bool serves_rename_ioctl = false;      // See ControlChannel.
  bool caches_directories = true;        // See EntryCache.
  bool answers_creates_early = false;    // See PendingCreates. run_mount sets it.
  bool protects_mount_points = false;    // See protect_mount_point.
  std::vector<std::string> mount_flags;  // "ro" and "noexec".
};

}  // namespace tandemfs
