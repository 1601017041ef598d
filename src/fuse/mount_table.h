#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

namespace tandemfs {

struct MountEntry {
  std::filesystem::path path;
  bool is_tandemfs = false;
};

// These return the mounts of this process's or the thread's namespace, or nullopt if procfs does
// not show them.
std::optional<std::vector<MountEntry>> read_mount_table();
std::optional<std::vector<MountEntry>> read_mount_table(pid_t thread_id);

// Whether procfs shows a mount inside a mount of `device` in the thread's namespace.
bool has_submount(pid_t thread_id, dev_t device);
// The same for a mount below `directory`, whose path is from the root of that filesystem.
bool has_submount_below(pid_t thread_id, dev_t device, const std::filesystem::path& directory);

}  // namespace tandemfs
