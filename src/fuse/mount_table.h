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

}  // namespace tandemfs
