#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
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

// Returns the paths of the mount points on `device`, from the root of that filesystem.
std::vector<std::string> list_submount_paths(const std::vector<MountEntry>& mounts, dev_t device);

// Whether procfs shows, in the thread's namespace, a mount on `device` below `directory`, whose
// path is from the root of that filesystem.
bool has_submount_below(pid_t thread_id, dev_t device, const std::filesystem::path& directory);

}  // namespace tandemfs
