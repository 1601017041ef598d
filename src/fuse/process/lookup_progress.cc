#include "fuse/process/lookup_progress.h"

#include <linux/perf_event.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <boost/scope_exit.hpp>
#include <iterator>
#include <optional>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_files.h"
#include "fuse/process/thread_map.h"

namespace tandemfs {
namespace {

constexpr Duration kFirstPollInterval = std::chrono::microseconds(50);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(2);
constexpr uint64_t kSamplePeriodNs = 250'000;
constexpr int kSampleTimeoutMs = 10;
// A later result is discarded, and the machine's first perf_event_open can be slow.
constexpr Duration kInspectionTimeout = std::chrono::seconds(5);
constexpr ptrdiff_t kMaxThreadCount = 16;

std::counting_semaphore<> thread_slots(kMaxThreadCount);

bool has_state(pid_t thread_id, std::string_view letters) {
  const std::string status = read_thread_file(thread_id, "status");
  return find_status_value(status, "State").find_first_of(letters) == 0;
}

// "status" can show a sleep that a preempted thread has only prepared. "syscall" cannot.
bool is_running(pid_t thread_id) {
  return read_thread_file(thread_id, "syscall") == kRunningThreadText;
}

// The stack of a thread that wakes during the read is empty or truncated.
bool is_sleeping_outside_lookup(pid_t thread_id) {
  if (is_running(thread_id)) {
    return false;
  }
  const std::string stack = read_thread_file(thread_id, "stack");
  const auto contains = [&](std::string_view text) { return stack.find(text) != stack.npos; };
  if (!contains("+0x")) {
    // The kernel has no symbols, or the thread has become hidden. It allocates in state D.
    return has_state(thread_id, "STtZ") && !is_running(thread_id);
  }
  const bool is_in_lookup = contains(" fuse_lookup") || contains(" fuse_atomic_open") ||
                            contains(" fuse_dentry_revalidate");
  // A thread that waits for a reply is in a later request, unless a security module is reading the
  // label of the new inode.
  const bool is_in_later_request = contains(" request_wait_answer") && !contains("xattr");
  return (!is_in_lookup || is_in_later_request) && !is_running(thread_id) &&
         stack == read_thread_file(thread_id, "stack");
}

// Returns the CPU on which the thread runs or is queued, or -1.
int read_thread_cpu(pid_t thread_id) {
  constexpr size_t kCpuIndex = 36;  // Among the fields that follow the name.
  const std::string text = read_thread_file(thread_id, "stat");
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  return fields.size() > kCpuIndex ? std::stoi(fields[kCpuIndex]) : -1;
}

// Binds the calling thread to the CPU of `thread_id`, whose stack is then readable. It has not run
// during the read if "schedstat", which counts its timeslices, is unchanged.
bool is_preempted_outside_lookup(pid_t thread_id) {
  const int cpu = read_thread_cpu(thread_id);
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  if (cpu < 0 || sched_setaffinity(0, sizeof(cpus), &cpus) != 0) {
    return false;
  }
  const std::string statistics = read_thread_file(thread_id, "schedstat");
  if (statistics.empty() || statistics.starts_with("0 ") || read_thread_cpu(thread_id) != cpu) {
    return false;
  }
  const std::string stack = read_thread_file(thread_id, "stack");
  const auto contains = [&](std::string_view text) { return stack.find(text) != stack.npos; };
  // An interrupt can hide one frame, so those of the path walk count too.
  return contains("+0x") && !contains(" fuse_") && !contains("lookup") && !contains("path") &&
         statistics == read_thread_file(thread_id, "schedstat");
}

// The kernel records a sample only if its timer has interrupted the thread in user mode.
bool is_seen_in_user_mode(pid_t thread_id) {
  perf_event_attr attributes{};
  attributes.type = PERF_TYPE_SOFTWARE;
  attributes.size = sizeof(attributes);
  attributes.config = PERF_COUNT_SW_CPU_CLOCK;
  attributes.sample_period = kSamplePeriodNs;
  attributes.exclude_kernel = 1;
  attributes.wakeup_events = 1;
  const FileDescriptor event(
      static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id, /*cpu=*/-1,
                               /*group_fd=*/-1, PERF_FLAG_FD_CLOEXEC)));
  const size_t ring_bytes = 2 * static_cast<size_t>(getpagesize());
  void* const ring = mmap(nullptr, ring_bytes, PROT_READ, MAP_SHARED, event.get(), 0);
  if (ring == MAP_FAILED) {
    return false;
  }
  BOOST_SCOPE_EXIT_ALL(&) { munmap(ring, ring_bytes); };
  pollfd request{.fd = event.get(), .events = POLLIN};
  return poll(&request, 1, kSampleTimeoutMs) == 1 && (request.revents & POLLIN) != 0;
}

// Those calls wait for an execve of the thread, which can wait for this process's FLUSH reply.
Task<bool> inspect_thread(bool (*predicate)(pid_t), pid_t thread_id) {
  auto inspect = std::bind_front(predicate, thread_id);
  const std::optional<bool> result =
      co_await run_blocking_call(thread_slots, get_time() + kInspectionTimeout, std::move(inspect));
  co_return result.value_or(false);
}

}  // namespace

Task<> wait_until_lookup_is_finished(pid_t thread_id, std::function<bool()> is_cancelled) {
  for (Duration interval = kFirstPollInterval; !is_cancelled() && !has_thread_exited(thread_id);
       interval = std::min(2 * interval, kMaxPollInterval)) {
    if (!has_state(thread_id, "R") &&
        co_await inspect_thread(is_sleeping_outside_lookup, thread_id)) {
      co_return;
    }
    // Most threads sleep or send a request before this.
    if (interval == kMaxPollInterval && co_await inspect_thread(is_seen_in_user_mode, thread_id)) {
      co_return;
    }
    if (interval == kMaxPollInterval &&
        co_await inspect_thread(is_preempted_outside_lookup, thread_id)) {
      co_return;
    }
    co_await sleep_for(interval);
  }
}

}  // namespace tandemfs
