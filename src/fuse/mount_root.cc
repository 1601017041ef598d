#include "fuse/mount_root.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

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

}  // namespace

FileDescriptor resolve_path(const FileDescriptor& directory, const std::filesystem::path& path,
                            uint64_t flags) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS | flags};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, directory.get(), path.c_str(), &how, sizeof(how))));
}

MountRoot::MountRoot(const std::filesystem::path& mount_point)
    : mount_point_(mount_point), device_(get_device(open_path(mount_point))) {}

FileDescriptor MountRoot::open_root() const {
  FileDescriptor root = open_path(mount_point_);
  return get_device(root) == device_ ? std::move(root) : FileDescriptor();
}

}  // namespace tandemfs
