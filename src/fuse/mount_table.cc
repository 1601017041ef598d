#include "fuse/mount_table.h"

#include <fmt/format.h>
#include <mntent.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <memory>
#include <set>
#include <sstream>

#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

std::optional<std::vector<MountEntry>> read_table_file(const std::string& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(path.c_str(), "re"), endmntent);
  if (!table) {
    return std::nullopt;
  }
  std::vector<MountEntry> mounts;
  mntent entry{};
  char buffer[4 * PATH_MAX];
  while (getmntent_r(table.get(), &entry, buffer, sizeof(buffer)) != nullptr) {
    mounts.push_back({entry.mnt_dir, std::string_view(entry.mnt_type) == "fuse.tandemfs"});
  }
  return mounts;
}

}  // namespace

std::optional<std::vector<MountEntry>> read_mount_table() {
  return read_table_file("/proc/self/mounts");
}

std::optional<std::vector<MountEntry>> read_mount_table(pid_t thread_id) {
  return read_table_file(fmt::format("/proc/{0}/task/{0}/mounts", thread_id));
}

bool has_submount(pid_t thread_id, dev_t device) {
  const std::string expected_device = fmt::format("{}:{}", major(device), minor(device));
  std::istringstream table(read_thread_table(thread_id, "mountinfo"));
  std::vector<uint64_t> device_mount_ids;
  std::set<uint64_t> parent_ids;
  uint64_t mount_id = 0;
  uint64_t parent_id = 0;
  for (std::string field; table >> mount_id >> parent_id >> field; std::getline(table, field)) {
    parent_ids.insert(parent_id);
    if (field == expected_device) {
      device_mount_ids.push_back(mount_id);
    }
  }
  return std::ranges::any_of(device_mount_ids,
                             [&](uint64_t id) { return parent_ids.contains(id); });
}

}  // namespace tandemfs
