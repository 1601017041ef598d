#pragma once

// Runs a function that may wait for this daemon's own replies, which the event loop must not do.

#include <unistd.h>

#include <future>
#include <optional>
#include <semaphore>
#include <thread>

#include "runtime/wait.h"

namespace tandemfs {

inline constexpr Duration kBlockingCallPollInterval = std::chrono::microseconds(100);

// Calls `function` on a new thread, as soon as `thread_slots` has a unit for it. Returns nullopt at
// `deadline`. The thread may outlive the task, so `function` must own its data and `thread_slots`
// must be static.
//
// The thread shares no descriptor with the daemon. After SIGKILL it would otherwise keep the FUSE
// device open, and wait forever for the reply to its own request.
template <typename Function>
Task<std::optional<std::invoke_result_t<Function>>> run_blocking_call(
    std::counting_semaphore<>& thread_slots, Instant deadline, Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  while (get_time() < deadline) {
    if (task.valid() && thread_slots.try_acquire()) {
      std::thread([&thread_slots, started_task = std::exchange(task, {})]() mutable {
        close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
        started_task();
        thread_slots.release();
      }).detach();
    }
    co_await sleep_for(kBlockingCallPollInterval);
    if (result.wait_for(Duration::zero()) == std::future_status::ready) {
      co_return result.get();
    }
  }
  co_return std::nullopt;
}

}  // namespace tandemfs
