#include "fuse/restart/kernel_mount.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>

namespace tandemfs {
namespace {

constexpr unsigned kMoveMountBeneath = 0x200;  // MOVE_MOUNT_BENEATH of Linux 6.5.

bool attach_mount(const FileDescriptor& mount, const std::filesystem::path& mount_point) {
  const auto move_to_mount_point = [&](unsigned flags) {
    return move_mount(mount.get(), "", AT_FDCWD, mount_point.c_str(),
                      MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_SYMLINKS | flags) == 0;
  };
  if (is_disconnected_mount(mount_point) && move_to_mount_point(kMoveMountBeneath)) {
    return umount2(mount_point.c_str(), MNT_DETACH) == 0;
  }
  return move_to_mount_point(0);
}

}  // namespace

FileDescriptor create_detached_mount(int device, mode_t root_type,
                                     const std::vector<std::string>& flags) {
  const FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  const auto set_flag = [&](const char* key) {
    return fsconfig(context.get(), FSCONFIG_SET_FLAG, key, nullptr, 0) == 0;
  };
  const auto set_value = [&](const char* key, const std::string& value) {
    return fsconfig(context.get(), FSCONFIG_SET_STRING, key, value.c_str(), 0) == 0;
  };
  const bool is_read_only = std::ranges::count(flags, "ro") > 0;
  const bool is_created =
      context && set_value("source", "tandemfs") && set_value("subtype", "tandemfs") &&
      set_value("fd", std::to_string(device)) &&
      set_value("rootmode", fmt::format("{:o}", root_type)) &&
      set_value("user_id", std::to_string(getuid())) &&
      set_value("group_id", std::to_string(getgid())) && set_flag("default_permissions") &&
      set_flag("allow_other") && set_flag(is_read_only ? "ro" : "rw") &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0;
  const unsigned attributes = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME |
                              (is_read_only ? MOUNT_ATTR_RDONLY : 0) |
                              (std::ranges::count(flags, "noexec") > 0 ? MOUNT_ATTR_NOEXEC : 0);
  return FileDescriptor(is_created ? fsmount(context.get(), FSMOUNT_CLOEXEC, attributes) : -1);
}

Result<KernelMount> create_kernel_mount(const std::filesystem::path& mount_point,
                                        const std::vector<std::string>& flags) {
  const std::filesystem::path canonical_path =
      read_descriptor_path(FileDescriptor(open(mount_point.c_str(), O_PATH | O_CLOEXEC)));
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  const FileDescriptor mount =
      device ? create_detached_mount(device.get(), S_IFDIR, flags) : FileDescriptor();
  if (!mount || !attach_mount(mount, mount_point)) {
    return make_system_error(errno, "cannot mount FUSE on " + mount_point.string());
  }
  return KernelMount{std::move(device), MountRoot(canonical_path, mount)};
}

void detach_disconnected_mounts(const MountRoot& root) {
  const std::filesystem::path& path = root.get_mount_point();
  while (root.is_in_mount_table() && is_disconnected_mount(path) &&
         umount2(path.c_str(), MNT_DETACH) == 0) {
  }
}

bool has_connection_ended(int device) {
  pollfd connection{.fd = device};
  return poll(&connection, 1, 0) == 1;
}

}  // namespace tandemfs
