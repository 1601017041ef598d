#include "fuse/mount_table.h"

#include <fmt/format.h>
#include <mntent.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <map>
#include <memory>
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

// As in mountinfo.
std::string escape_path(const std::filesystem::path& path) {
  std::string text;
  for (const char byte : path.native()) {
    const bool is_special = byte == ' ' || byte == '\t' || byte == '\n' || byte == '\\';
    text += is_special ? fmt::format("\\{:03o}", static_cast<int>(byte)) : std::string(1, byte);
  }
  return text;
}

// Returns the escaped paths of the mount points on `device`, from the root of that filesystem.
std::vector<std::string> list_submount_paths(pid_t thread_id, dev_t device) {
  struct Mount {
    uint64_t parent_id = 0;
    std::string device;
    std::string root;
    std::string mount_point;
  };
  std::map<uint64_t, Mount> mounts;
  std::istringstream table(read_thread_table(thread_id, "mountinfo"));
  uint64_t id = 0;
  Mount mount;
  // operator>> would also end a path at CR, VT or FF, which mountinfo does not escape.
  const auto read_path = [&](std::string& path) {
    return !std::getline(table >> std::ws, path, ' ').fail();
  };
  for (std::string rest; table >> id >> mount.parent_id >> mount.device && read_path(mount.root) &&
                         read_path(mount.mount_point);
       std::getline(table, rest)) {
    mounts[id] = mount;
  }
  const std::string expected_device = fmt::format("{}:{}", major(device), minor(device));
  std::vector<std::string> paths;
  for (const auto& [child_id, child] : mounts) {
    if (const auto parent = mounts.find(child.parent_id);
        parent != mounts.end() && parent->second.device == expected_device) {
      using Path = std::filesystem::path;
      paths.push_back(Path(parent->second.root) /
                      Path(child.mount_point).lexically_relative(parent->second.mount_point));
    }
  }
  return paths;
}

}  // namespace

std::optional<std::vector<MountEntry>> read_mount_table() {
  return read_table_file("/proc/self/mounts");
}

std::optional<std::vector<MountEntry>> read_mount_table(pid_t thread_id) {
  return read_table_file(fmt::format("/proc/{0}/task/{0}/mounts", thread_id));
}

bool has_submount(pid_t thread_id, dev_t device) {
  return !list_submount_paths(thread_id, device).empty();
}

bool has_submount_below(pid_t thread_id, dev_t device, const std::filesystem::path& directory) {
  const std::string prefix = escape_path(directory / "");
  return std::ranges::any_of(list_submount_paths(thread_id, device),
                             [&](const std::string& path) { return path.starts_with(prefix); });
}

}  // namespace tandemfs
