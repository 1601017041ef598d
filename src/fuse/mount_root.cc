#include "fuse/mount_root.h"

#include <fcntl.h>
#include <sys/stat.h>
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

MountRoot::MountRoot(const std::filesystem::path& mount_point)
    : mount_point_(mount_point), device_(get_device(open_path(mount_point))) {}

FileDescriptor MountRoot::open_root() const {
  FileDescriptor root = open_path(mount_point_);
  return get_device(root) == device_ ? std::move(root) : FileDescriptor();
}

}  // namespace tandemfs
