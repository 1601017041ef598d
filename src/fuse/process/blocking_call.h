#pragma once

// Runs a function that may wait for this daemon's own replies, which the event loop must not do.

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <optional>
#include <semaphore>

#include "base/detached_thread.h"
#include "runtime/wait.h"

namespace tandemfs {

inline constexpr Duration kBlockingCallPollInterval = std::chrono::microseconds(100);
inline constexpr Duration kMaxBlockingCallPollInterval = std::chrono::milliseconds(10);
inline constexpr Duration kThreadStartRetryInterval = std::chrono::seconds(1);

// Returns false at `deadline`. Waiters are served in the order of their deadlines. Only the first
// polls, so their number does not slow the event loop.
Task<bool> acquire_thread_slot(std::counting_semaphore<>& thread_slots, Instant deadline);

// The thread shares no descriptor with the daemon. After SIGKILL it would otherwise keep the FUSE
// device open, and wait forever for the reply to its own request.
template <typename Function>
Status start_helper_thread(Function function) {
  return start_detached_thread([function = std::move(function)] {
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    function();
  });
}

// Calls `function` on a helper thread, as soon as `thread_slots` has a unit and the system permits
// a thread. Returns nullopt at `deadline`. The thread may outlive the task, so `function` must own
// its data and `thread_slots` must be static.
template <typename Function>
Task<std::optional<std::invoke_result_t<Function>>> run_blocking_call(
    std::counting_semaphore<>& thread_slots, Instant deadline, Function function) {
  const auto task =
      std::make_shared<std::packaged_task<std::invoke_result_t<Function>()>>(std::move(function));
  auto result = task->get_future();
  const auto run_task = [&thread_slots, task] {
    (*task)();
    thread_slots.release();
  };
  while (true) {
    const bool has_slot = co_await acquire_thread_slot(thread_slots, deadline);
    if (!has_slot) {
      co_return std::nullopt;
    }
    const Status status = start_helper_thread(run_task);
    if (status) {
      break;
    }
    thread_slots.release();
    spdlog::warn("a request is delayed: {}", status.error().to_string());
    co_await sleep_until(std::min(deadline, get_time() + kThreadStartRetryInterval));
  }
  // A call can wait for a kernel lock for seconds, so the interval grows with its duration.
  for (const Instant start_time = get_time(); get_time() < deadline;) {
    const Duration interval = std::clamp((get_time() - start_time) / 16, kBlockingCallPollInterval,
                                         kMaxBlockingCallPollInterval);
    co_await sleep_for(interval);
    if (result.wait_for(Duration::zero()) == std::future_status::ready) {
      co_return result.get();
    }
  }
  co_return std::nullopt;
}

}  // namespace tandemfs
