#include "fuse/nodes/mount_root.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "fuse/nodes/node_table.h"
#include "fuse/process/mount_table.h"

namespace tandemfs {
namespace {

FileDescriptor open_path(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
}

dev_t get_device(const FileDescriptor& file) {
  struct statx status{};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

std::vector<std::filesystem::path> list_tandemfs_mount_points() {
  std::vector<std::filesystem::path> paths;
  for (const MountEntry& mount : read_mount_table(gettid())) {
    if (mount.is_tandemfs) {
      paths.push_back(mount.path);
    }
  }
  return paths;
}

// Leaves the root of a mount unchanged. `context` describes an error.
Status set_immutable_attribute(const std::filesystem::path& path, const std::string& context) {
  if (struct statx status{};
      statx(AT_FDCWD, path.c_str(), AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, 0, &status) == 0 &&
      (status.stx_attributes & (STATX_ATTR_IMMUTABLE | STATX_ATTR_MOUNT_ROOT)) != 0) {
    return {};
  }
  if (std::error_code error; !std::filesystem::is_empty(path, error)) {
    return make_system_error(error ? error.value() : ENOTEMPTY, context);
  }
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  int flags = 0;
  if (ioctl(directory.get(), FS_IOC_GETFLAGS, &flags) != 0) {
    return make_system_error(errno, context);
  }
  flags |= FS_IMMUTABLE_FL;
  const bool is_protected = ioctl(directory.get(), FS_IOC_SETFLAGS, &flags) == 0 || errno == EROFS;
  return is_protected ? Status() : make_system_error(errno, context);
}

}  // namespace

bool is_disconnected_mount(const std::filesystem::path& path) {
  struct statfs statistics{};
  return statfs(path.c_str(), &statistics) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

std::filesystem::path read_descriptor_path(const FileDescriptor& file) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get()), ignored);
}

Status protect_mount_point(const std::filesystem::path& path) {
  const FileDescriptor directory = open_path(path);
  const std::filesystem::path canonical_path = read_descriptor_path(directory);
  const std::string context =
      fmt::format("cannot make mount point {} immutable", canonical_path.string());
  struct statfs statistics{};
  const bool is_automount_point =
      fstatfs(directory.get(), &statistics) == 0 && statistics.f_type == AUTOFS_SUPER_MAGIC;
  if (!is_automount_point && !is_disconnected_mount(path)) {
    return set_immutable_attribute(path, context);
  }
  // A clone of the parent's mount lacks the mount on `path`, and so exposes the directory under it.
  const FileDescriptor parent(open_tree(AT_FDCWD, canonical_path.parent_path().c_str(),
                                        OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  if (!parent) {
    return make_system_error(errno, context);
  }
  return set_immutable_attribute(
      fmt::format("/proc/self/fd/{}/{}", parent.get(), canonical_path.filename().string()),
      context);
}

FileDescriptor resolve_path(const FileDescriptor& directory, const std::filesystem::path& path,
                            uint64_t flags) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS | flags};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, directory.get(), path.c_str(), &how, sizeof(how))));
}

FileDescriptor open_node(const FileDescriptor& mount, uint64_t node_id) {
  constexpr uint32_t kHandleType = 0x81;  // FILEID_INO64_GEN, as in fuse_encode_fh.
  // A struct file_handle: the payload's size and type, the node ID and its generation.
  std::array<uint32_t, 5> handle = {3 * sizeof(uint32_t), kHandleType,
                                    static_cast<uint32_t>(node_id >> 32),
                                    static_cast<uint32_t>(node_id), 0};
  return FileDescriptor(open_by_handle_at(
      mount.get(), reinterpret_cast<file_handle*>(handle.data()), O_PATH | O_CLOEXEC));
}

MountRoot::MountRoot(std::filesystem::path mount_point, const FileDescriptor& root)
    : MountRoot(std::move(mount_point), get_device(root)) {}

FileDescriptor MountRoot::open_root() const {
  FileDescriptor root = open_mount_point();
  return root ? std::move(root) : open_through_bind_mount();
}

FileDescriptor MountRoot::open_mount_point() const {
  FileDescriptor root = open_path(mount_point_);
  return root && get_device(root) == device_ ? std::move(root) : FileDescriptor();
}

void MountRoot::detach_mount(const FileDescriptor& root) {
  umount2(fmt::format("/proc/self/fd/{}", root.get()).c_str(), MNT_DETACH);
}

bool MountRoot::is_in_mount_table() const {
  return std::ranges::count(list_tandemfs_mount_points(), mount_point_) > 0;
}

FileDescriptor MountRoot::open_through_bind_mount() const {
  for (const std::filesystem::path& path : list_tandemfs_mount_points()) {
    if (get_device(open_path(path)) != device_) {
      continue;
    }
    const FileDescriptor mount(open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
    if (get_device(mount) == device_) {
      return open_node(mount, kRootNodeId);
    }
  }
  return FileDescriptor();
}

}  // namespace tandemfs
