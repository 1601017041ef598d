#pragma once

// Connects the node's file locks to the processes of its machine, and deals with the holders that
// an earlier process of the node has left; see fs/lost_file_locks.h.

#include "fuse/lock_holder_file.h"

namespace tandemfs {

class LockHolderMonitor {
 public:
  explicit LockHolderMonitor(FileLocks& locks);

  // Kills each process that set a lock through an earlier mount and still has the file open. That
  // mount can no longer identify descriptions, so the calls of any other process that has the file
  // open fail until it closes it. Fails while an earlier process that has holders is paused. Call
  // it before mounting.
  Task<Status> terminate_abandoned_holders();
  // Starts to kill the holders on the mounts that this process has resumed, as after a fence.
  void terminate_inherited_holders(std::span<const LockHolderRecord> holders);
  Status add_mount(const std::filesystem::path& mount_point) {
    return inspector_.add_mount(mount_point);
  }

 private:
  Task<> wait_for_last_close(AbandonedLocks abandoned);

  FileLocks& locks_;
  DescriptorInspector inspector_;
  LockHolderFile holder_file_;
  TaskScope scope_;
};

}  // namespace tandemfs
