#pragma once

// GETATTR does not say whether it serves a stat or a permission check. procfs does.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/process/thread_files.h"
#include "runtime/ready_or_task.h"

namespace tandemfs {

// Whether the content of /proc/TID/stack is that of is_checking_permission_after_walk.
bool has_check_after_walk(std::string_view stack);

class PermissionCheckDetector {
 public:
  // Requires a thread with an unanswered GETXATTR, or GETATTR of a directory. Returns false if
  // unknown.
  ReadyOrTask<bool> is_checking_permission(pid_t thread_id);
  // The same for a GETATTR, but only the check that a change makes of a parent to which the same
  // call has walked.
  ReadyOrTask<bool> is_checking_permission_after_walk(pid_t thread_id);

 private:
  enum class Check : uint8_t { kAny, kAfterWalk };
  using OpenFiles = boost::unordered_flat_map<pid_t, FileDescriptor>;

  ReadyOrTask<bool> detect_check(pid_t thread_id, Check check);
  Task<bool> wait_and_classify_call(pid_t thread_id, Check check);
  // `text` is the content of "syscall".
  bool classify_call(pid_t thread_id, std::string_view text, Check check);
  // The result is valid until the next call.
  std::string_view read_file(OpenFiles& files, pid_t thread_id, std::string_view name);

  // Opening a file takes twice as long as reading "syscall".
  OpenFiles system_call_files_;
  OpenFiles stack_files_;
  std::array<char, 2048> text_buffer_{};
};

}  // namespace tandemfs
