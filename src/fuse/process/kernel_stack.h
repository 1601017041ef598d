#pragma once

// A request does not say which step of a system call it serves. The caller's kernel stack does.

#include <sys/types.h>

#include <optional>
#include <string>

#include "fuse/process/thread_files.h"
#include "runtime/task.h"

namespace tandemfs {

class KernelStack {
 public:
  // Requires a thread with an unanswered request. Returns nullopt if a security module
  // denies access, or the kernel has no symbol names.
  static Task<std::optional<KernelStack>> read_stack(pid_t thread_id);

  // Whether the thread is resolving a component other than the last, or checking search permission
  // for any component. It then holds neither the rename mutex nor an exclusive i_rwsem.
  bool is_walking_path() const { return has_frame("link_path_walk"); }
  // Whether a LOOKUP is for a hashed dentry, which a reply with an error or another node unhashes.
  bool is_revalidating() const { return has_frame("fuse_dentry_revalidate"); }
  // Whether a GETATTR is that of a permission check.
  bool is_checking_permission() const { return has_frame("fuse_permission"); }
  // Whether a LOOKUP is for the last component of an open, and for no hashed dentry.
  bool is_opening() const { return has_frame("fuse_atomic_open"); }
  // Whether the thread is in a rename. The entry points of the system calls and of io_uring all
  // have that word in their names, and are never inlined.
  bool is_renaming() const { return text_.find("rename") != std::string::npos; }
  // The same for rmdir.
  bool is_removing_directory() const { return text_.find("rmdir") != std::string::npos; }
  // Whether the thread is within write, writev or one of their variants. vfs_writev has that
  // prefix.
  bool is_in_write_call() const { return text_.find(" vfs_write") != std::string::npos; }
  // Whether the request is from work that the kernel does on a return to user space, as for a
  // linked operation of io_uring.
  bool is_running_task_work() const { return has_frame("task_work_run"); }

 private:
  explicit KernelStack(std::string text) : text_(std::move(text)) {}

  bool has_frame(const std::string& function) const;

  std::string text_;
};

// Returns the registers of the call that has sent the thread's unanswered request, or nullopt as
// parse_system_call_registers does. The thread's own registers are those of an unrelated call
// during task work, which is therefore reported as io_uring_enter without arguments.
Task<std::optional<SystemCallRegisters>> read_request_registers(pid_t thread_id);

// Whether the thread is a caller in the path walk of a rename, where a delay holds no kernel lock.
// Requires an unanswered GETATTR.
Task<bool> is_walking_for_rename(pid_t thread_id);

}  // namespace tandemfs
