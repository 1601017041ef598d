#pragma once

// Answers GETATTR of directories, which the kernel sends for each permission check and each stat.
// Where the times would cost round trips or a flush, they are omitted, as from a LOOKUP, if procfs
// shows that the request is a permission check. With timeout 0, stat reports only the reply to its
// own request. See journal/kernel-permissions.md.

#include "fs/node/file_system.h"
#include "fuse/process/permission_check_detector.h"
#include "fuse/process/submount_cache.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class DirectoryAttributes {
 public:
  DirectoryAttributes(FileSystem& file_system, PermissionCheckDetector& detector)
      : file_system_(file_system), detector_(detector) {}

  // `device` is that of the mount. `is_confirmed_check` is from ConfirmationSelector.
  Task<Result<Attributes>> get_attributes(pid_t thread_id, InodeId directory, dev_t device,
                                          bool is_confirmed_check);

 private:
  Task<> wait_for_missed_moves(pid_t thread_id, dev_t device);
  bool has_submount(pid_t thread_id, dev_t device);
  Task<> clear_submounts_after_checks();

  FileSystem& file_system_;
  PermissionCheckDetector& detector_;
  SubmountCache submounts_;  // Used only while the node may have missed moves.
  TaskScope tasks_;
};

}  // namespace tandemfs
