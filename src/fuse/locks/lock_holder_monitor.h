#pragma once

// Connects the node's file locks to the processes of its machine, and deals with the holders that
// an earlier process of the node has left; see fs/coherence/lost_file_locks.h.

#include "fuse/locks/lock_holder_file.h"
#include "fuse/restart/supervisor_link.h"

namespace tandemfs {

class LockHolderMonitor {
 public:
  explicit LockHolderMonitor(FileLocks& locks);

  // Kills each process that set a lock through an earlier mount and had the file open at its end.
  // That mount can no longer identify descriptions, so the calls of any other process that has the
  // file open fail until it exits. Fails while an earlier process that has holders is paused. Call
  // it before mounting.
  Task<Status> terminate_abandoned_holders();
  // Starts to kill the holders on the mounts that this process has resumed, as after a fence.
  void terminate_inherited_holders(const SupervisorLink& link);
  void add_mount(dev_t device) { inspector_.add_mount(device); }

 private:
  // Makes a surviving holder of each process that has one of `files` open.
  Task<> refuse_possible_holders(FileSet files);
  Task<> wait_for_last_close(AbandonedLocks abandoned);

  FileLocks& locks_;
  DescriptorInspector inspector_;
  LockHolderFile holder_file_;
  TaskScope scope_;
};

}  // namespace tandemfs
