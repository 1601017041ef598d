#include "fuse/thread_progress.h"

#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <utility>

namespace tandemfs {
namespace {

constexpr Duration kMaxProcessingCpuTime = std::chrono::milliseconds(10);

// Unlike "stat" and "syscall", these files take no lock that the thread's process can hold while it
// waits for this daemon.
std::ifstream open_thread_file(pid_t thread_id, std::string_view name) {
  return std::ifstream(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
}

// Returns 'R' if the state is unknown.
char read_state(pid_t thread_id) {
  constexpr std::string_view kPrefix = "State:\t";
  std::ifstream status = open_thread_file(thread_id, "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kPrefix)) {
      return line[kPrefix.size()];
    }
  }
  return 'R';
}

}  // namespace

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
  if (!(open_thread_file(thread_id_, "schedstat") >> cpu_time_ns)) {
    return false;
  }
  const std::chrono::nanoseconds cpu_time(cpu_time_ns);
  first_cpu_time_ = first_cpu_time_.value_or(cpu_time);
  return !may_allocate && cpu_time - *first_cpu_time_ > kMaxProcessingCpuTime;
}

}  // namespace tandemfs
