#pragma once

// GETATTR does not say whether it serves a stat or a permission check. procfs does.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/process/thread_files.h"
#include "runtime/ready_or_task.h"

namespace tandemfs {

class PermissionCheckDetector {
 public:
  // Requires a thread with an unanswered GETXATTR, or GETATTR of a directory. Returns false if
  // unknown.
  ReadyOrTask<bool> is_checking_permission(pid_t thread_id);

 private:
  Task<bool> wait_and_classify_call(pid_t thread_id);
  // The result is valid until the next call.
  std::string_view read_system_call_file(pid_t thread_id);

  // Opening the file takes twice as long as reading it.
  boost::unordered_flat_map<pid_t, FileDescriptor> system_call_files_;
  std::array<char, 256> text_buffer_{};
};

}  // namespace tandemfs
