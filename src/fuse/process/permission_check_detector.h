#pragma once

// GETATTR does not say whether it serves a stat or a permission check. procfs does.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/process/thread_files.h"
#include "runtime/task.h"

namespace tandemfs {

class PermissionCheckDetector {
 public:
  // Requires a thread with an unanswered GETXATTR, or GETATTR of a directory. Returns false if
  // unknown.
  Task<bool> is_checking_permission(pid_t thread_id);

 private:
  std::string read_system_call_file(pid_t thread_id);

  // Opening the file takes twice as long as reading it.
  boost::unordered_flat_map<pid_t, FileDescriptor> system_call_files_;
};

}  // namespace tandemfs
