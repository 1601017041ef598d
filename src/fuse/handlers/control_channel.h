#pragma once

// Serves the ioctls of src/preload and src/library. The kernel holds no lock for an ioctl, so that
// many renames and puts of one mount can wait for their flushes together.
//
// Any user can forge one, so it must allow no more than the system calls do:
//
// - Each directory has a control file in an unlisted subdirectory. It can be opened only for
//   writing, so the kernel has reached the directory on a writable mount, which stays writable.
// - A batch goes to that file, and may do what a descriptor of the directory permits. A rename
// names
//   its second directory by a control file that its own thread has open.
// - The node checks all permissions itself (control_caller.h). In doubt, the client makes the
// system
//   calls.
//
// Security modules and audit rules cannot see these changes, so they are served only if the
// operator enables them.
//
// The kernel's dentries stay as they are, as after a change on another mount. That would detach a
// renamed directory, FIFO or socket from its users, so those need the system call.

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "fuse/handlers/control_caller.h"
#include "fuse/handlers/watch_handler.h"
#include "fuse/process/file_size_limits.h"
#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs {

class ControlChannel {
 public:
  explicit ControlChannel(MountContext& context) : context_(context) {}

  // The ID of a control directory is its control file's with this bit.
  static constexpr NodeId kControlDirectoryBit = NodeId{1} << 62;

  // Until this call, there are no control files.
  void enable_ioctls() { is_enabled_ = true; }

  // Answers `request` and returns true if it concerns a control file or directory,
  // except for IOCTL. It also ends the watch of a released directory. No other handler therefore
  // meets the ID of one.
  bool answer_control_request(Request& request);

  HandlerResult serve_ioctl(Request& request);

 private:
  struct OpenControl {
    pid_t thread_id = 0;
    uint32_t uid = 0;
    NodeId directory = 0;

    auto operator<=>(const OpenControl&) const = default;
  };

  Task<Status> serve_rename(Request& request);
  Task<Result<RenameIoctlResult>> try_rename(ControlCaller& control_caller, EntryName source,
                                             EntryName target, RenameMode mode);

  MountContext& context_;
  bool is_enabled_ = false;
  FileSizeLimits size_limits_;
  WatchHandler watches_{context_};
  std::multiset<OpenControl> open_controls_;
  boost::unordered_flat_map<uint64_t, std::multiset<OpenControl>::iterator> handles_;
  uint64_t next_handle_ = generate_random() >> 1;
};

}  // namespace tandemfs
