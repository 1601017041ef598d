#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>

#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class ManualScheduler final : public Scheduler {
 public:
  Instant get_time() override { return now_; }
  int64_t get_wall_time_ns() override { return 0; }
  uint64_t generate_random() override { return 0; }

  void advance_time(Duration duration) {
    now_ += duration;
    run_ready_coroutines();
  }

 private:
  Instant now_;
};

class TaskTest : public testing::Test {
 protected:
  template <typename Awaitable, typename T>
  static Task<> store_result(Awaitable awaitable, T& result) {
    result = co_await awaitable;
  }

  static Task<int> return_value(int value) { co_return value; }

  // Holds a copy of `resource` in its frame.
  static Task<int> return_after(Duration delay, std::shared_ptr<int> resource) {
    co_await sleep_for(delay);
    co_return *resource;
  }

  Task<> record_after(Duration delay, int value) {
    co_await sleep_for(delay);
    records_.push_back(value);
  }

  Task<> record_when_notified(int value) {
    co_await queue_.wait();
    records_.push_back(value);
  }

  ManualScheduler scheduler_;
  Scheduler::Activation activation_{scheduler_};
  std::shared_ptr<int> resource_ = std::make_shared<int>(7);
  std::vector<int> records_;
  WaitQueue queue_;
  TaskScope scope_;
};

TEST_F(TaskTest, SpawnedTaskStartsFromReadyQueue) {
  int result = 0;
  scope_.spawn(store_result(return_value(3), result));
  EXPECT_EQ(result, 0);
  scheduler_.run_ready_coroutines();
  EXPECT_EQ(result, 3);
}

TEST_F(TaskTest, SynchronousCompletionsDoNotGrowStack) {
  const auto sum_values = []() -> Task<int> {
    int sum = 0;
    for (int iteration = 0; iteration < 1000000; ++iteration) {
      sum += co_await return_value(1);
    }
    co_return sum;
  };
  int result = 0;
  scope_.spawn(store_result(sum_values(), result));
  scheduler_.run_ready_coroutines();
  EXPECT_EQ(result, 1000000);
}

TEST_F(TaskTest, TimersFireByDeadlineThenInOrderOfCreation) {
  scope_.spawn(record_after(2ms, 1));
  scope_.spawn(record_after(1ms, 2));
  scope_.spawn(record_after(1ms, 3));
  scope_.spawn(record_after(3ms, 4));
  scheduler_.run_ready_coroutines();
  scheduler_.advance_time(2ms);
  EXPECT_THAT(records_, ElementsAre(2, 3, 1));
}

TEST_F(TaskTest, CloseDestroysNestedFramesAndTheirTimers) {
  int result = 0;
  scope_.spawn(store_result(return_after(1s, resource_), result));
  scheduler_.run_ready_coroutines();
  EXPECT_EQ(resource_.use_count(), 2);
  scope_.close();
  EXPECT_EQ(resource_.use_count(), 1);
  EXPECT_FALSE(scheduler_.get_next_deadline());
  scope_.spawn(store_result(return_value(3), result));
  scheduler_.advance_time(2s);
  EXPECT_EQ(result, 0);
}

TEST_F(TaskTest, TaskCancelledAfterNotificationDoesNotResume) {
  TaskScope cancelled_scope;
  scope_.spawn(record_when_notified(1));
  cancelled_scope.spawn(record_when_notified(2));
  scope_.spawn(record_when_notified(3));
  scheduler_.run_ready_coroutines();
  queue_.notify_all();
  cancelled_scope.close();
  scheduler_.run_ready_coroutines();
  EXPECT_THAT(records_, ElementsAre(1, 3));
}

TEST_F(TaskTest, JoinWaitsForEveryTask) {
  TaskScope workers;
  workers.spawn(record_after(1ms, 1));
  workers.spawn(record_after(2ms, 2));
  std::optional<std::monostate> result;
  scope_.spawn(store_result(run_with_timeout(workers.join(), 1s), result));
  scheduler_.run_ready_coroutines();
  scheduler_.advance_time(1ms);
  EXPECT_FALSE(result);
  scheduler_.advance_time(1ms);
  EXPECT_TRUE(result);
}

TEST_F(TaskTest, TimeoutCancelsOnlySlowTask) {
  std::optional<int> fast_result;
  std::optional<int> slow_result = 0;
  scope_.spawn(store_result(run_with_timeout(return_after(1ms, resource_), 5ms), fast_result));
  scope_.spawn(store_result(run_with_timeout(return_after(1s, resource_), 5ms), slow_result));
  scheduler_.run_ready_coroutines();
  scheduler_.advance_time(1ms);
  EXPECT_EQ(fast_result, 7);
  scheduler_.advance_time(4ms);
  EXPECT_EQ(slow_result, std::nullopt);
  EXPECT_EQ(resource_.use_count(), 1);
  EXPECT_FALSE(scheduler_.get_next_deadline());
}

TEST_F(TaskTest, ConditionIsTestedAfterEachNotificationAndKeepsItsDeadline) {
  int value = 0;
  std::optional<bool> met_result;
  std::optional<bool> unmet_result;
  const Instant deadline = get_time() + 2ms;
  scope_.spawn(store_result(
      make_task(queue_.wait_for_condition([&] { return value == 2; }, deadline)), met_result));
  scope_.spawn(store_result(
      make_task(queue_.wait_for_condition([&] { return value == 3; }, deadline)), unmet_result));
  scheduler_.run_ready_coroutines();
  for (value = 1; value <= 2; ++value) {
    EXPECT_EQ(met_result, std::nullopt);
    queue_.notify_all();
    scheduler_.run_ready_coroutines();
  }
  value = 0;
  EXPECT_EQ(met_result, true);
  EXPECT_EQ(unmet_result, std::nullopt);
  scheduler_.advance_time(2ms);
  EXPECT_EQ(unmet_result, false);
  EXPECT_TRUE(queue_.empty());
}

TEST_F(TaskTest, InlineSpawnRunsUpToItsFirstSuspension) {
  int step = 0;
  const auto run_steps = [&]() -> Task<> {
    step = 1;
    co_await queue_.wait();
    step = 2;
  };
  scope_.spawn_inline(run_steps());
  EXPECT_EQ(step, 1);
  queue_.notify_all();
  scheduler_.run_ready_coroutines();
  EXPECT_EQ(step, 2);
  EXPECT_EQ(scope_.get_task_count(), 0);
}

struct ManualSource final : TaskSource<int> {
  bool try_complete() override { return result.has_value(); }
  std::coroutine_handle<> wait_for_completion(std::coroutine_handle<> handle) override {
    continuation = handle;
    return std::noop_coroutine();
  }
  int take_result() override { return result.value(); }
  void destroy() override { ++destruction_count; }

  std::optional<int> result;
  std::coroutine_handle<> continuation;
  int destruction_count = 0;
};

TEST_F(TaskTest, SourceSuspendsOnlyWithoutAResultAndIsDestroyedOnce) {
  std::array<ManualSource, 3> sources;
  std::array<int, 3> results{};
  sources[0].result = 1;
  for (size_t index = 0; index < sources.size(); ++index) {
    scope_.spawn(store_result(Task<int>(sources[index]), results[index]));
  }
  scheduler_.run_ready_coroutines();
  EXPECT_FALSE(sources[0].continuation);
  sources[1].result = 2;
  sources[1].continuation.resume();
  scope_.close();
  EXPECT_EQ(results, (std::array{1, 2, 0}));
  EXPECT_EQ(std::ranges::count(sources, 1, &ManualSource::destruction_count), sources.size());
}

TEST_F(TaskTest, EventReportsDeadlineAndFlag) {
  Event event;
  bool early_result = true;
  bool late_result = false;
  scope_.spawn(store_result(make_task(event.wait(get_time() + 1ms)), early_result));
  scope_.spawn(store_result(make_task(event.wait(get_time() + 1s)), late_result));
  scheduler_.run_ready_coroutines();
  scheduler_.advance_time(1ms);
  event.set();
  scheduler_.run_ready_coroutines();
  EXPECT_FALSE(early_result);
  EXPECT_TRUE(late_result);
}

}  // namespace
}  // namespace tandemfs
