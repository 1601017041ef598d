#pragma once

// A locked file in /run, which tells a mount whose node is paused from one whose supervisor has
// been killed. Only root has one.
//
// A killed notifier cannot exit while its invalidation waits for a request. If its watchdog is
// killed too, it keeps the connection alive with nobody to answer, until that is aborted.

#include <boost/noncopyable.hpp>

#include "fuse/nodes/mount_root.h"

namespace tandemfs {

class MountLock : boost::noncopyable {
 public:
  explicit MountLock(const MountRoot& root);
  ~MountLock();

 private:
  std::string path_;
  FileDescriptor file_;
};

// Aborts the connection of the mount on `mount_point` if the holder of its MountLock has been
// killed.
void abort_abandoned_mount(const std::filesystem::path& mount_point);

}  // namespace tandemfs
