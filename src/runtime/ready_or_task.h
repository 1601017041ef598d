#pragma once

#include "runtime/task.h"

namespace tandemfs {

// The result of a function that usually has its answer at once, and then needs no coroutine frame.
// Unlike a Task, the function starts to run when it is called, so await it in the same expression.
template <typename T = void>
class [[nodiscard]] ReadyOrTask {
 public:
  // NOLINTBEGIN(google-explicit-constructor): a function returns either without naming this type.
  ReadyOrTask(T value) : value_(std::move(value)) {}
  ReadyOrTask(Task<T> task) : task_(std::move(task)) {}
  // NOLINTEND(google-explicit-constructor)

  bool await_ready() const noexcept { return !task_; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    return task_.await_suspend(continuation);
  }
  T await_resume() { return task_ ? task_.await_resume() : std::move(value_); }

 private:
  T value_;
  Task<T> task_;
};

template <>
class [[nodiscard]] ReadyOrTask<void> {
 public:
  ReadyOrTask() = default;
  ReadyOrTask(Task<> task) : task_(std::move(task)) {}  // NOLINT(google-explicit-constructor)

  bool await_ready() const noexcept { return !task_; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    return task_.await_suspend(continuation);
  }
  void await_resume() {}

 private:
  Task<> task_;
};

}  // namespace tandemfs
