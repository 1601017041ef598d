#pragma once

// Connects the node's file locks to the processes of its machine, and deals with the holders that
// an earlier process of the node has left; see fs/coherence/lost_file_locks.h.

#include "fuse/locks/lock_holder_file.h"
#include "fuse/restart/supervisor_link.h"

namespace tandemfs {

class LockHolderMonitor {
 public:
  LockHolderMonitor(FileLocks& locks, SupervisorLink& link);

  // Kills each process that set a lock through an earlier mount and had the file open at its end.
  // That mount can no longer identify descriptions, so the calls of any other process that has the
  // file open fail until it exits. Fails while an earlier process that has holders is paused. Call
  // it before mounting.
  Task<Status> terminate_abandoned_holders();
  // Replaces that call once the mounts have been resumed. Starts to kill the holders of the
  // inherited locks that are lost, as after a fence. `wait_for_requests` returns once the requests
  // that the kernel has queued have been read.
  Task<Status> inherit_holders(std::function<Task<>()> wait_for_requests);
  void add_mount(dev_t device) { inspector_.add_mount(device); }

 private:
  // Makes a surviving holder of each process that has one of `files` open.
  Task<> refuse_possible_holders(FileSet files);
  Task<> report_inherited_releases(std::function<Task<>()> wait_for_requests);
  Task<> wait_for_last_close(AbandonedLocks abandoned);

  FileLocks& locks_;
  const SupervisorLink& link_;
  DescriptorInspector inspector_;
  LockHolderFile holder_file_;
  TaskScope scope_;
};

}  // namespace tandemfs
