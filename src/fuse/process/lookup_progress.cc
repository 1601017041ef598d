#include "fuse/process/lookup_progress.h"

#include <algorithm>
#include <string>
#include <utility>

#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_files.h"
#include "fuse/process/thread_map.h"

namespace tandemfs {
namespace {

constexpr Duration kFirstPollInterval = std::chrono::microseconds(50);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(2);
// A virtual CPU that is descheduled can add any CPU time, but only at one update.
constexpr int kMinCpuTimeUpdateCount = 50;
constexpr Duration kInspectionTimeout = std::chrono::milliseconds(100);
constexpr ptrdiff_t kMaxThreadCount = 16;

std::counting_semaphore<> thread_slots(kMaxThreadCount);

// "status" can show a sleep that a preempted thread has only prepared. "syscall" cannot, but a
// security module may hide it.
bool is_running(pid_t thread_id) {
  const std::string text = read_thread_file(thread_id, "syscall");
  return text.empty()
             ? find_status_value(read_thread_file(thread_id, "status"), "State").starts_with('R')
             : text == kRunningThreadText;
}

bool is_applying_lookup(std::string_view stack) {
  const auto contains = [&](std::string_view text) { return stack.find(text) != stack.npos; };
  // A thread that waits for a reply is in a later request, unless a security module is reading the
  // label of the new inode.
  if (contains(" request_wait_answer") && !contains("xattr")) {
    return false;
  }
  return contains(" fuse_lookup") || contains(" fuse_atomic_open") ||
         contains(" fuse_dentry_revalidate");
}

// The stack of a thread that wakes during the read is empty or truncated.
bool is_sleeping_outside_lookup(pid_t thread_id) {
  if (is_running(thread_id)) {
    return false;
  }
  const std::string stack = read_thread_file(thread_id, "stack");
  return !is_applying_lookup(stack) && !is_running(thread_id) &&
         stack == read_thread_file(thread_id, "stack");
}

// Unlike "status", those files wait for an execve, which can wait for this process's FLUSH reply.
Task<bool> has_finished_lookup(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  if (status.empty() || find_status_value(status, "State").starts_with('R')) {
    co_return status.empty() && has_thread_exited(thread_id);
  }
  auto inspect = std::bind_front(is_sleeping_outside_lookup, thread_id);
  const std::optional<bool> is_finished =
      co_await run_blocking_call(thread_slots, get_time() + kInspectionTimeout, std::move(inspect));
  co_return is_finished.value_or(false);
}

}  // namespace

Task<> wait_until_lookup_is_finished(pid_t thread_id, std::function<bool()> is_cancelled,
                                     std::function<bool()> has_kernel_inode) {
  uint64_t cpu_time_ns = 0;
  int update_count = 0;
  for (Duration interval = kFirstPollInterval;
       !is_cancelled() && update_count <= kMinCpuTimeUpdateCount;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    if (co_await has_finished_lookup(thread_id)) {
      co_return;
    }
    const uint64_t current_ns = read_cpu_time_ns(thread_id);
    if (std::exchange(cpu_time_ns, current_ns) != current_ns &&
        (update_count != 0 || has_kernel_inode())) {
      ++update_count;
    }
    co_await sleep_for(interval);
  }
}

}  // namespace tandemfs
