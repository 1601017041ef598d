#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/scheduler.h"

namespace tandemfs {

inline constexpr std::chrono::milliseconds kProcessPollInterval(10);
inline constexpr const char* kLocalImageName = "disk.img";

// In the order in which a cluster starts.
enum class Role { kBlockServer, kLockServer, kNode };

struct ProcessId {
  Role role = Role::kBlockServer;
  uint32_t index = 0;

  // "block", "lock-K" or "node-N".
  std::string get_name() const;
  auto operator<=>(const ProcessId&) const = default;
};

// The files of a local cluster. At most one object exists for a directory, across processes.
class ClusterDirectory {
 public:
  // Creates the directories. Waits a bounded time for another command that uses them.
  static Result<ClusterDirectory> open(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_image_path() const { return path_ / kLocalImageName; }
  std::filesystem::path get_config_path() const { return path_ / "cluster.toml"; }
  std::filesystem::path get_mount_point(uint32_t node_id, uint32_t mount_index) const {
    const std::string suffix = mount_index == 0 ? "" : "." + std::to_string(mount_index);
    return path_ / "mnt" / (std::to_string(node_id) + suffix);
  }
  // Of the process that `cluster up` starts. That of a node is its supervisor, unless only the
  // live serving process has a pid file.
  std::filesystem::path get_pid_path(ProcessId process) const;
  std::filesystem::path get_serving_pid_path(ProcessId process) const {
    return path_ / "run" / (process.get_name() + ".pid");
  }
  std::filesystem::path get_log_path(ProcessId process) const {
    return path_ / "log" / (process.get_name() + ".log");
  }

  // The processes that have a pid file, alive or not.
  std::vector<ProcessId> list_processes() const;

 private:
  ClusterDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;  // Canonical.
  FileDescriptor lock_;
};

}  // namespace tandemfs
