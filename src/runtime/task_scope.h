#pragma once

#include <variant>

#include "runtime/wait.h"

namespace tandemfs {

// Owns concurrent coroutines and cancels them when it is closed or destroyed. Declare it after
// the members that its coroutines use. A coroutine must not close the scope that owns it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { close(); }

  // Starts `task` from the ready queue, never inline. Discards it if the scope is closed.
  void spawn(Task<> task);
  // The same, but runs `task` up to its first suspension before it returns.
  void spawn_inline(Task<> task);

  // Waits until every spawned task has finished.
  Task<> join();
  size_t get_task_count() const { return spawned_count_; }

  // Destroys all tasks of the scope, and discards those that are added later.
  void close();

  template <typename T>
  class RunAwaiter;

  // Runs `task` inline as a member of the scope. Evaluates to its result (std::monostate for
  // void), or to nullopt if the scope is closed first.
  template <typename T>
  RunAwaiter<T> run(Task<T> task) {
    return RunAwaiter<T>(*this, std::move(task));
  }

 private:
  friend class detail::SpawnedTask;

  IntrusiveList<detail::ScopeMember> members_;
  WaitQueue idle_waiters_;
  size_t spawned_count_ = 0;
  bool closed_ = false;
};

template <typename T>
class [[nodiscard]] TaskScope::RunAwaiter final : detail::ScopeMember {
 public:
  using Value = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

  RunAwaiter(TaskScope& scope, Task<T> task)
      : scope_(scope), task_(scope.closed_ ? Task<T>() : std::move(task)) {}

  bool await_ready() const noexcept { return !task_ || task_.await_ready(); }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> handle) {
    waiter_.suspend(handle);
    scope_.members_.push_back(*this);
    return task_.await_suspend(handle);
  }
  std::optional<Value> await_resume() {
    unlink();
    if (!task_) {
      return std::nullopt;
    }
    if constexpr (std::is_void_v<T>) {
      return std::monostate();
    } else {
      return std::optional<Value>(std::in_place, task_.await_resume());
    }
  }

 private:
  void cancel() override {
    unlink();
    task_ = {};
    waiter_.wake();
  }

  TaskScope& scope_;
  Task<T> task_;
  Waiter waiter_;
};

namespace detail {
inline Task<> close_scope_after(TaskScope& scope, Duration timeout) {
  co_await sleep_for(timeout);
  scope.close();
}
}  // namespace detail

// Evaluates to the result of `task`, or cancels it after `timeout` and evaluates to nullopt.
template <typename T>
Task<std::optional<typename TaskScope::RunAwaiter<T>::Value>> run_with_timeout(Task<T> task,
                                                                               Duration timeout) {
  TaskScope task_scope;
  TaskScope timer_scope;
  timer_scope.spawn(detail::close_scope_after(task_scope, timeout));
  co_return co_await task_scope.run(std::move(task));
}

}  // namespace tandemfs
