#include "runtime/task_scope.h"

namespace tandemfs {

// A coroutine that its scope owns until it finishes, when it destroys itself.
struct TaskScope::SpawnedTask {
  struct promise_type final : Member {
    Waiter start_waiter;

    promise_type(TaskScope& scope, Task<>& /*task*/) { scope.members_.push_back(*this); }

    auto get_handle() { return std::coroutine_handle<promise_type>::from_promise(*this); }
    SpawnedTask get_return_object() { return {*this}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    [[noreturn]] void unhandled_exception() noexcept { std::terminate(); }
    void cancel() override { get_handle().destroy(); }
  };

  promise_type& promise;
};

TaskScope::SpawnedTask TaskScope::run_spawned_task(TaskScope& scope, Task<> task) {
  co_await task;
  if (--scope.spawned_count_ == 0) {
    scope.idle_waiters_.notify_all();
  }
}

void TaskScope::spawn(Task<> task) {
  if (!closed_) {
    ++spawned_count_;
    SpawnedTask::promise_type& promise = run_spawned_task(*this, std::move(task)).promise;
    promise.start_waiter.suspend(promise.get_handle());
    promise.start_waiter.wake();
  }
}

void TaskScope::spawn_inline(Task<> task) {
  if (!closed_) {
    ++spawned_count_;
    run_spawned_task(*this, std::move(task)).promise.get_handle().resume();
  }
}

Task<> TaskScope::join() {
  while (spawned_count_ > 0) {
    co_await idle_waiters_.wait();
  }
}

void TaskScope::close() {
  closed_ = true;
  while (!members_.empty()) {
    members_.back().cancel();
  }
  spawned_count_ = 0;
  idle_waiters_.notify_all();
}

}  // namespace tandemfs
