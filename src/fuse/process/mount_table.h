#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

namespace tandemfs {

struct MountEntry {
  int id = 0;
  int parent_id = 0;
  dev_t device = 0;
  std::filesystem::path root;  // The mounted directory, from the root of its filesystem.
  std::filesystem::path path;
  bool is_tandemfs = false;
};

// Returns the mounts of the thread's namespace. The result is empty if procfs does not show them.
std::vector<MountEntry> read_mount_table(pid_t thread_id);

// Whether procfs shows a mount inside a mount of `device` in the thread's namespace.
bool has_submount(pid_t thread_id, dev_t device);
// The same for a mount below `directory`, whose path is from the root of that filesystem.
bool has_submount_below(pid_t thread_id, dev_t device, const std::filesystem::path& directory);

}  // namespace tandemfs
