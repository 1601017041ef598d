#include "fuse/mount_table.h"

#include <fmt/format.h>
#include <mntent.h>

#include <climits>
#include <memory>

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

}  // namespace tandemfs
