#include "fuse/thread_progress.h"

#include <csignal>
#include <sstream>
#include <utility>

#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

constexpr Duration kMaxProcessingCpuTime = std::chrono::milliseconds(10);

// Returns 'R' if the state is unknown.
char read_state(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const std::string_view state = find_status_value(status, "State");
  return state.empty() ? 'R' : state.front();
}

}  // namespace

// Unlike "stat" and "syscall", the files read here take no lock that the thread's process can hold
// while it waits for this daemon.
bool ThreadProgress::has_processed_reply(bool may_allocate) {
  if (kill(thread_id_, 0) != 0 && errno == ESRCH) {
    return true;
  }
  // A thread shows a sleeping state for a moment before it tests whether it has to sleep.
  const char state = read_state(thread_id_);
  if (state == std::exchange(previous_state_, state) && state != 'R' &&
      (state != 'D' || !may_allocate)) {
    return true;
  }
  int64_t cpu_time_ns = 0;
  if (!(std::istringstream(read_thread_file(thread_id_, "schedstat")) >> cpu_time_ns)) {
    return false;
  }
  const std::chrono::nanoseconds cpu_time(cpu_time_ns);
  first_cpu_time_ = first_cpu_time_.value_or(cpu_time);
  return !may_allocate && cpu_time - *first_cpu_time_ > kMaxProcessingCpuTime;
}

}  // namespace tandemfs
