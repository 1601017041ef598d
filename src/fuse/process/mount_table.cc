#include "fuse/process/mount_table.h"

#include <fmt/format.h>
#include <libmount.h>

#include <algorithm>
#include <map>
#include <memory>

namespace tandemfs {

std::vector<std::string> list_submount_paths(const std::vector<MountEntry>& mounts, dev_t device) {
  std::map<int, const MountEntry*> parents;
  for (const MountEntry& mount : mounts) {
    if (mount.device == device) {
      parents[mount.id] = &mount;
    }
  }
  std::vector<std::string> paths;
  for (const MountEntry& child : mounts) {
    if (const auto parent = parents.find(child.parent_id); parent != parents.end()) {
      paths.push_back(parent->second->root / child.path.lexically_relative(parent->second->path));
    }
  }
  return paths;
}

std::vector<MountEntry> read_mount_table(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/mountinfo", thread_id);
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> table(
      mnt_new_table_from_file(path.c_str()), mnt_unref_table);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> iterator(
      mnt_new_iter(MNT_ITER_FORWARD), mnt_free_iter);
  std::vector<MountEntry> mounts;
  for (libmnt_fs* mount = nullptr; mnt_table_next_fs(table.get(), iterator.get(), &mount) == 0;) {
    mounts.push_back({.id = mnt_fs_get_id(mount),
                      .parent_id = mnt_fs_get_parent_id(mount),
                      .device = mnt_fs_get_devno(mount),
                      .root = mnt_fs_get_root(mount),
                      .path = mnt_fs_get_target(mount),
                      .is_tandemfs = mnt_fs_match_fstype(mount, "fuse.tandemfs") == 1});
  }
  return mounts;
}

bool has_submount_below(pid_t thread_id, dev_t device, const std::filesystem::path& directory) {
  const std::string prefix = directory / "";
  return std::ranges::any_of(list_submount_paths(read_mount_table(thread_id), device),
                             [&](const std::string& path) { return path.starts_with(prefix); });
}

}  // namespace tandemfs
