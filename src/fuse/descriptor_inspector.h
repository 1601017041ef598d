#pragma once

// Finds which of this node's open file descriptions a process has; see fs/lost_file_locks.h.
//
// procfs shows the inode of each descriptor, but not its FUSE handle. A thread therefore duplicates
// each descriptor of a requested inode and sends F_GETLK through it, which the node answers with
// the handle.

#include <filesystem>

#include "fs/lost_file_locks.h"

namespace tandemfs {

class DescriptorInspector {
 public:
  // Sends no request to the mount.
  Status add_mount(const std::filesystem::path& mount_point);

  // A ProcessInspector.
  Task<std::optional<ProcessSnapshot>> inspect_process(uint32_t thread_id,
                                                       std::set<uint64_t> inode_numbers) const;

  // Whether a GETLK of `thread_id` must be answered with a lock that starts at the file's handle.
  // Its FLUSH has no effect.
  static bool is_inspecting_thread(pid_t thread_id);

 private:
  std::set<dev_t> devices_;
};

}  // namespace tandemfs
