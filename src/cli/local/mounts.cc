#include "cli/local/mounts.h"

#include <fmt/format.h>
#include <mntent.h>

#include <charconv>

#include "base/check.h"
#include "cli/local/process.h"

namespace tandemfs {

std::set<uint32_t> list_mounted_nodes(const ClusterDirectory& directory) {
  FILE* const table = setmntent("/proc/self/mounts", "re");
  CHECK(table != nullptr);
  std::set<uint32_t> node_ids;
  while (const mntent* entry = getmntent(table)) {
    const std::filesystem::path path = entry->mnt_dir;
    const std::string name = path.filename();
    uint32_t node_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), node_id);
    if (std::string_view(entry->mnt_type) == "fuse.tandemfs" &&
        path == directory.get_mount_point(node_id)) {
      node_ids.insert(node_id);
    }
  }
  endmntent(table);
  return node_ids;
}

Status detach_stale_mounts(const ClusterDirectory& directory) {
  // In parallel, because each unmount waits for an RCU grace period.
  std::vector<std::pair<ProcessId, pid_t>> unmounts;
  for (const uint32_t node_id : list_mounted_nodes(directory)) {
    const ProcessId node{Role::kNode, node_id};
    if (get_process_state(directory.get_pid_path(node)) == ProcessState::kDead) {
      const pid_t pid =
          TRY(spawn_process({"fusermount3", "-u", "-z", directory.get_mount_point(node_id)},
                            directory.get_log_path(node)));
      unmounts.emplace_back(node, pid);
    }
  }
  Status status;
  for (const auto& [node, pid] : unmounts) {
    const std::string outcome = reap_child(pid);
    if (list_mounted_nodes(directory).contains(node.index)) {
      status = make_error(EBUSY, fmt::format("cannot unmount {}: fusermount3 {}; see {}",
                                             directory.get_mount_point(node.index).string(),
                                             outcome, directory.get_log_path(node).string()));
    }
  }
  return status;
}

}  // namespace tandemfs
