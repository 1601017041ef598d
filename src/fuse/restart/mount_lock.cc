#include "fuse/restart/mount_lock.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mount.h>

#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

std::string get_lock_path(const MountRoot& root) {
  return fmt::format("/run/tandemfs-mount.{}", root.get_device_number());
}

}  // namespace

MountLock::MountLock(const MountRoot& root)
    : path_(get_lock_path(root)),
      file_(open(path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)) {
  if (file_ && flock(file_.get(), LOCK_SH) == 0) {
    dprintf(file_.get(), "%s", root.get_mount_point().c_str());
  }
}

MountLock::~MountLock() {
  // A later mount can have the same device number already.
  if (file_ && flock(file_.get(), LOCK_EX | LOCK_NB) == 0) {
    unlink(path_.c_str());
  }
}

void abort_abandoned_mount(const std::filesystem::path& mount_point) {
  // It sends no request. It also makes the unmount fail after the abort, so the mount point stays
  // covered.
  const FileDescriptor directory(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  const std::string link_path = fmt::format("/proc/self/fd/{}", directory.get());
  // The node reports an unusable mount point.
  const MountRoot root(read_descriptor_path(directory), directory);
  const FileDescriptor file(open(get_lock_path(root).c_str(), O_RDONLY | O_CLOEXEC));
  if (file && flock(file.get(), LOCK_EX | LOCK_NB) == 0 &&
      read_thread_file(file) == root.get_mount_point().native() && root.is_in_mount_table()) {
    umount2(link_path.c_str(), MNT_FORCE);
  }
}

}  // namespace tandemfs
