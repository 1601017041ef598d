#include "fuse/process/permission_check_detector.h"

#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/counter.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxOpenFileCount = 64;
// A thread that has queued its request needs the CPU once more before it waits.
constexpr Duration kFirstRetryDelay = std::chrono::microseconds(10);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(50);

// These report no attributes to their caller.
constexpr std::array kCallsWithoutStat = {
#ifdef SYS_open
    SYS_open,   SYS_creat,   SYS_rename,   SYS_link,      SYS_unlink, SYS_mkdir,    SYS_rmdir,
#endif
    SYS_openat, SYS_openat2, SYS_renameat, SYS_renameat2, SYS_linkat, SYS_unlinkat, SYS_mkdirat};

Counter yield_count("fuse.yields_to_running_callers");
Counter wait_count("fuse.waits_for_running_callers");

// Each runs only after link_path_walk has checked the search permission of the same directory.
constexpr std::array<std::string_view, 6> kChangeFunctions = {
    "lookup_open", "vfs_rename", "vfs_link", "vfs_unlink", "vfs_mkdir", "vfs_rmdir"};

// Removes the first line of `stack`, and returns its function without a suffix such as ".isra.0".
std::string_view take_function(std::string_view& stack) {
  std::string_view line = stack.substr(0, stack.find('\n'));
  stack.remove_prefix(std::min(line.size() + 1, stack.size()));
  line.remove_prefix(line.find(' ') + 1);
  return line.substr(0, line.find_first_of("+."));
}

}  // namespace

// may_delete, may_create or may_o_create can be in between. A further frame could be that of a
// stacked filesystem, whose own walk has sent no request.
bool has_check_after_walk(std::string_view stack) {
  while (!stack.empty() && take_function(stack) != "fuse_permission") {
  }
  if (take_function(stack) != "inode_permission") {
    return false;
  }
  std::string_view function = take_function(stack);
  if (function.starts_with("may_")) {
    function = take_function(stack);
  }
  return std::ranges::count(kChangeFunctions, function) != 0;
}

ReadyOrTask<bool> PermissionCheckDetector::is_checking_permission(pid_t thread_id) {
  return detect_check(thread_id, Check::kAny);
}

ReadyOrTask<bool> PermissionCheckDetector::is_checking_permission_after_walk(pid_t thread_id) {
  return detect_check(thread_id, Check::kAfterWalk);
}

// Reading a kernel stack takes longer than reading the registers. The thread has slept since its
// request, so no frame is of an earlier call.
bool PermissionCheckDetector::classify_call(pid_t thread_id, std::string_view text, Check check) {
  const std::optional<int64_t> number = parse_system_call_number(text);
  const bool has_no_stat = number && std::ranges::count(kCallsWithoutStat, *number) != 0;
  if (check == Check::kAfterWalk) {
    return has_no_stat && has_check_after_walk(read_file(stack_files_, thread_id, "stack"));
  }
  return has_no_stat || read_file(stack_files_, thread_id, "stack").find(" fuse_permission+") !=
                            std::string_view::npos;
}

// Both files take the process's exec_update_lock. execve holds that only after all other threads
// have exited, and checks no directory meanwhile, so the event loop cannot wait for itself here.
ReadyOrTask<bool> PermissionCheckDetector::detect_check(pid_t thread_id, Check check) {
  std::string_view text = read_file(system_call_files_, thread_id, "syscall");
  if (text == kRunningThreadText) {
    yield_count.add();
    sched_yield();  // This process's wakeup may have preempted the thread.
    text = read_file(system_call_files_, thread_id, "syscall");
  }
  if (text == kRunningThreadText) {
    return wait_and_classify_call(thread_id, check);
  }
  return classify_call(thread_id, text, check);
}

Task<bool> PermissionCheckDetector::wait_and_classify_call(pid_t thread_id, Check check) {
  for (Duration delay = kFirstRetryDelay; delay <= kMaxRetryDelay; delay *= 2) {
    wait_count.add();
    co_await sleep_for(delay);
    if (const std::string_view text = read_file(system_call_files_, thread_id, "syscall");
        text != kRunningThreadText) {
      co_return classify_call(thread_id, text, check);
    }
  }
  co_return false;
}

std::string_view PermissionCheckDetector::read_file(OpenFiles& files, pid_t thread_id,
                                                    std::string_view name) {
  if (files.size() >= kMaxOpenFileCount && !files.contains(thread_id)) {
    files.clear();
  }
  FileDescriptor& file = files[thread_id];
  std::string_view text = read_thread_file(file, text_buffer_);
  if (text.empty()) {  // It is not open, or belongs to an earlier thread with this ID.
    file = open_thread_file(thread_id, name);
    text = read_thread_file(file, text_buffer_);
  }
  return text;
}

}  // namespace tandemfs
