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

// Reading a kernel stack takes longer than reading the registers.
bool has_permission_frame(pid_t thread_id) {
  const std::string stack = read_thread_file(thread_id, "stack");
  return stack.find(" fuse_permission+") != std::string::npos;
}

// `text` is the content of "syscall".
bool classify_call(pid_t thread_id, std::string_view text) {
  const std::optional<int64_t> number = parse_system_call_number(text);
  return (number && std::ranges::count(kCallsWithoutStat, *number) != 0) ||
         has_permission_frame(thread_id);
}

}  // namespace

// Both files take the process's exec_update_lock. execve holds that only after all other threads
// have exited, and checks no directory meanwhile, so the event loop cannot wait for itself here.
ReadyOrTask<bool> PermissionCheckDetector::is_checking_permission(pid_t thread_id) {
  std::string_view text = read_system_call_file(thread_id);
  if (text == kRunningThreadText) {
    yield_count.add();
    sched_yield();  // This process's wakeup may have preempted the thread.
    text = read_system_call_file(thread_id);
  }
  if (text == kRunningThreadText) {
    return wait_and_classify_call(thread_id);
  }
  return classify_call(thread_id, text);
}

Task<bool> PermissionCheckDetector::wait_and_classify_call(pid_t thread_id) {
  for (Duration delay = kFirstRetryDelay; delay <= kMaxRetryDelay; delay *= 2) {
    wait_count.add();
    co_await sleep_for(delay);
    if (const std::string_view text = read_system_call_file(thread_id);
        text != kRunningThreadText) {
      co_return classify_call(thread_id, text);
    }
  }
  co_return false;
}

std::string_view PermissionCheckDetector::read_system_call_file(pid_t thread_id) {
  if (system_call_files_.size() >= kMaxOpenFileCount && !system_call_files_.contains(thread_id)) {
    system_call_files_.clear();
  }
  FileDescriptor& file = system_call_files_[thread_id];
  std::string_view text = read_thread_file(file, text_buffer_);
  if (text.empty()) {  // It is not open, or belongs to an earlier thread with this ID.
    file = open_thread_file(thread_id, "syscall");
    text = read_thread_file(file, text_buffer_);
  }
  return text;
}

}  // namespace tandemfs
