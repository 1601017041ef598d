#pragma once

// Renames a file on an ioctl, for which the kernel holds no lock, so that many renames of one
// mount can wait for their flushes together. src/preload is the client.
//
// Any user can forge the ioctl, so it must allow no more than rename(2) does:
//
// - Each directory has a control file in an unlisted subdirectory. It can be opened only for
// writing. The ioctl
//   names the two directories by control files that its own thread has open. The kernel has then
//   walked to both with the caller's credentials, inside its chroot and on writable mounts.
// - The filesystem checks the permissions of the rename itself, as for RENAME.
// - A caller that could meet a mount point or a second mount needs the system call, as does user 0
//   without the capability to override a sticky directory.
//
// Security modules and audit rules cannot see it, so it is served only if the operator enables it.
//
// The kernel's dentries stay as they are, as after a rename on another mount. That would detach a
// directory, FIFO or socket from its users, so those need the system call.

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "fs/node/file_system.h"
#include "fuse/handlers/request.h"
#include "fuse/nodes/node_table.h"
#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs {

class RenameChannel {
 public:
  RenameChannel(FileSystem& file_system, const NodeTable& nodes)
      : file_system_(file_system), nodes_(nodes) {}

  // The ID of a control directory is its control file's with this bit.
  static constexpr NodeId kControlDirectoryBit = NodeId{1} << 62;

  // Until this call, there are no control files. `mount_device` is the st_dev of the mount.
  void enable_ioctl(dev_t mount_device) { mount_device_ = mount_device; }

  // Answers `request` and returns true if it concerns a control file or directory,
  // except for IOCTL. No other handler therefore meets the ID of one.
  bool answer_control_request(Request& request);

  Task<Status> serve_ioctl(Request& request);

 private:
  struct OpenControl {
    pid_t thread_id = 0;
    uint32_t uid = 0;
    NodeId directory = 0;

    auto operator<=>(const OpenControl&) const = default;
  };

  Task<Result<RenameIoctlResult>> try_rename(pid_t thread_id, Credentials caller, EntryName source,
                                             EntryName target, RenameMode mode);

  FileSystem& file_system_;
  const NodeTable& nodes_;
  std::optional<dev_t> mount_device_;
  std::multiset<OpenControl> open_controls_;
  boost::unordered_flat_map<uint64_t, std::multiset<OpenControl>::iterator> handles_;
  uint64_t next_handle_ = generate_random() >> 1;
};

}  // namespace tandemfs
