#include "runtime/task_scope.h"

namespace tandemfs {

detail::SpawnedTask::SpawnedTask(TaskScope& scope, std::coroutine_handle<> handle) : scope_(scope) {
  ++scope.spawned_count_;
  scope.members_.push_back(*this);
  start_waiter_.suspend(handle);
}

void detail::SpawnedTask::handle_completion() {
  if (--scope_.spawned_count_ == 0) {
    scope_.idle_waiters_.notify_all();
  }
  cancel();
}

void TaskScope::spawn(Task<> task) {
  if (!closed_) {
    const auto handle = std::exchange(task.handle_, {});
    handle.promise().spawned.emplace(*this, handle).schedule_start();
  }
}

void TaskScope::spawn_inline(Task<> task) {
  if (!closed_) {
    const auto handle = std::exchange(task.handle_, {});
    handle.promise().spawned.emplace(*this, handle);
    handle.resume();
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
