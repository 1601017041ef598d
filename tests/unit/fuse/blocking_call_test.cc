#include "fuse/process/blocking_call.h"

#include <gtest/gtest.h>

#include <ctime>

#include "net/event_loop.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

Task<> count_call(std::counting_semaphore<>& thread_slots, Instant deadline, int& call_count) {
  const std::optional<int> result =
      co_await run_blocking_call(thread_slots, deadline, [] { return 1; });
  call_count += result.value_or(0);
}

// A restart starts one call for each open file.
TEST(BlockingCallTest, WaitersForAThreadDoNotSlowTheEventLoop) {
  static std::counting_semaphore<> thread_slots(0);
  const auto run_test = []() -> Task<> {
    int call_count = 0;
    TaskScope scope;
    for (int index = 0; index < 50'000; ++index) {
      scope.spawn(count_call(thread_slots, Instant::max(), call_count));
    }
    co_await sleep_for(kBlockingCallPollInterval);
    const std::clock_t max_cpu_time = std::clock() + (3 * CLOCKS_PER_SEC);
    for (int index = 0; index < 1000 && std::clock() < max_cpu_time; ++index) {
      co_await sleep_for(kBlockingCallPollInterval);
    }
    EXPECT_LT(std::clock(), max_cpu_time);
    EXPECT_EQ(call_count, 0);
  };
  EventLoop(generate_cluster_key()).run(run_test());
}

TEST(BlockingCallTest, ExpiredAndCancelledWaitersBlockNoOther) {
  static std::counting_semaphore<> thread_slots(0);
  const auto run_test = []() -> Task<> {
    int call_count = 0;
    TaskScope cancelled_scope;
    TaskScope scope;
    for (int index = 0; index < 20; ++index) {
      cancelled_scope.spawn(count_call(thread_slots, Instant::max(), call_count));
      scope.spawn(count_call(thread_slots, Instant::max(), call_count));
    }
    co_await count_call(thread_slots, get_time() + std::chrono::milliseconds(1), call_count);
    cancelled_scope.close();
    thread_slots.release();
    co_await scope.join();
    EXPECT_EQ(call_count, 20);
  };
  EventLoop(generate_cluster_key()).run(run_test());
  while (!thread_slots.try_acquire()) {
    std::this_thread::yield();
  }
}

}  // namespace
}  // namespace tandemfs
