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

// fuse_get_tree returns the superblock of a connection that has one, and creates none without the
// option rootmode. A helper thread can outlive connection_, whose number may then be reused.
FileDescriptor MountRoot::open_root() const {
  // A helper thread has its own descriptor table, and must close the device before any request.
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  const FileDescriptor connection(
      static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), connection_, 0)));
  const FileDescriptor context(connection ? fsopen("fuse", FSOPEN_CLOEXEC) : -1);
  const std::string number = std::to_string(connection.get());
  if (!context || fsconfig(context.get(), FSCONFIG_SET_STRING, "fd", number.c_str(), 0) != 0 ||
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return FileDescriptor();
  }
  FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_NOATIME));
  if (!root || get_device(root) != device_) {
    return FileDescriptor();
  }
  // The last close waits for an RCU grace period, which must not delay the helper's result.
  thread_local FileDescriptor closed_at_exit;
  closed_at_exit = FileDescriptor(fcntl(root.get(), F_DUPFD_CLOEXEC, 0));
  return root;
}

FileDescriptor MountRoot::open_mount_point() const {
  FileDescriptor root = open_path(mount_point_);
  return root && get_device(root) == device_ ? std::move(root) : FileDescriptor();
}

void MountRoot::detach_mount(const FileDescriptor& root) {
  umount2(fmt::format("/proc/self/fd/{}", root.get()).c_str(), MNT_DETACH);
}

bool MountRoot::is_in_mount_table() const {
  return std::ranges::any_of(read_mount_table(gettid()), [&](const MountEntry& mount) {
    return mount.is_tandemfs && mount.path == mount_point_;
  });
}

}  // namespace tandemfs
