#include "cli/local/mounts.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "cli/local/process.h"
#include "fuse/process/mount_table.h"

namespace tandemfs {

std::multimap<uint32_t, std::filesystem::path> list_mounts(const ClusterDirectory& directory) {
  std::multimap<uint32_t, std::filesystem::path> mounts;
  for (const MountEntry& mount : read_mount_table(gettid())) {
    const std::filesystem::path& path = mount.path;
    const std::string name = path.filename();
    uint32_t node_id = 0;
    uint32_t mount_index = 0;
    const char* const end = name.data() + name.size();
    if (const char* suffix = std::from_chars(name.data(), end, node_id).ptr; suffix != end) {
      std::from_chars(suffix + 1, end, mount_index);
    }
    if (mount.is_tandemfs && path == directory.get_mount_point(node_id, mount_index)) {
      mounts.emplace(node_id, path);
    }
  }
  return mounts;
}

Status detach_stale_mounts(const ClusterDirectory& directory) {
  // In parallel, because each unmount waits for an RCU grace period.
  std::vector<std::tuple<ProcessId, std::filesystem::path, pid_t>> unmounts;
  for (const auto& [node_id, path] : list_mounts(directory)) {
    const ProcessId node{Role::kNode, node_id};
    if (get_process_state(directory.get_pid_path(node)) == ProcessState::kDead) {
      const pid_t pid =
          TRY(spawn_process({"fusermount3", "-u", "-z", path}, directory.get_log_path(node)));
      unmounts.emplace_back(node, path, pid);
    }
  }
  Status status;
  for (const auto& [node, path, pid] : unmounts) {
    const std::string outcome = reap_child(pid);
    if (std::ranges::any_of(list_mounts(directory),
                            [&](const auto& mount) { return mount.second == path; })) {
      status =
          make_error(EBUSY, fmt::format("cannot unmount {}: fusermount3 {}; see {}", path.string(),
                                        outcome, directory.get_log_path(node).string()));
    }
  }
  return status;
}

}  // namespace tandemfs
