#include "fuse/names/walk_barrier.h"

#include <algorithm>

#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(100);
// A thread that gets no processor, or waits in another FUSE mount, must not block the rename.
constexpr Duration kThreadTimeout = std::chrono::seconds(2);
// Far more CPU time than a thread needs from a reply to its next use of a dentry. A virtual machine
// can count the time for which its processor is descheduled.
constexpr uint64_t kMaxStepTimeNs = 200'000'000;
constexpr ptrdiff_t kMaxThreadCount = 16;

std::counting_semaphore<> thread_slots(kMaxThreadCount);

// That file waits for an execve of the thread, which can wait for a reply of this process.
bool is_in_fuse(pid_t thread_id) {
  return read_thread_file(thread_id, "stack").find(" fuse_") != std::string::npos;
}

Task<bool> is_runnable_or_in_request(pid_t thread_id, Instant deadline) {
  if (find_status_value(read_thread_file(thread_id, "status"), "State").starts_with('R')) {
    co_return true;
  }
  auto inspect = std::bind_front(is_in_fuse, thread_id);
  const std::optional<bool> result =
      co_await run_blocking_call(thread_slots, deadline, std::move(inspect));
  co_return result.value_or(true);
}

}  // namespace

ReadyOrTask<> WalkBarrier::enter_directory(pid_t thread_id, NodeId directory) {
  if (closed_directories_.contains(directory)) {
    return wait_and_enter_directory(thread_id, directory);
  }
  directories_[thread_id] = directory;
  return {};
}

Task<> WalkBarrier::wait_and_enter_directory(pid_t thread_id, NodeId directory) {
  // The rename can wait for a helper thread.
  while (closed_directories_.contains(directory) && !is_own_thread(thread_id)) {
    co_await directories_opened_.wait();
  }
  directories_[thread_id] = directory;
}

Task<Status> WalkBarrier::run_rename(pid_t thread_id, Parents parents, Task<Status> handler) {
  closed_directories_.insert(parents.begin(), parents.end());
  co_await wait_for_threads(parents);
  const Status status = co_await handler;
  // The kernel moves the dentries when the caller runs again.
  directories_[thread_id] = parents.front();
  tasks_.spawn(open_directories(parents));
  co_return status;
}

Task<> WalkBarrier::wait_for_threads(Parents parents) {
  const auto is_in_parent = [&](pid_t thread_id) {
    const auto found = directories_.find(thread_id);
    return found != directories_.end() && std::ranges::count(parents, found->second) != 0;
  };
  std::vector<std::pair<pid_t, uint64_t>>
      threads;  // With the CPU time at which the step has ended.
  for (const auto& [thread_id, directory] : directories_) {
    if (is_in_parent(thread_id) && !is_own_thread(thread_id)) {
      threads.emplace_back(thread_id, read_cpu_time_ns(thread_id) + kMaxStepTimeNs);
    }
  }
  const Instant deadline = get_time() + kThreadTimeout;
  for (const auto& [thread_id, end_time_ns] : threads) {
    while (is_in_parent(thread_id) && read_cpu_time_ns(thread_id) < end_time_ns &&
           get_time() < deadline) {
      if (!co_await is_runnable_or_in_request(thread_id, deadline)) {
        break;
      }
      co_await sleep_for(kPollInterval);
    }
    if (is_in_parent(thread_id)) {
      leave_directory(thread_id);
    }
  }
}

Task<> WalkBarrier::open_directories(Parents parents) {
  co_await wait_for_threads(parents);
  for (const NodeId parent : parents) {
    closed_directories_.erase(closed_directories_.find(parent));
  }
  directories_opened_.notify_all();
}

}  // namespace tandemfs
