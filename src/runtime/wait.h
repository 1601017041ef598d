#pragma once

// Timers and synchronization between the coroutines of one scheduler.

#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace tandemfs {

// Evaluates to true if it was notified and to false if its deadline passed.
class [[nodiscard]] WaitAwaiter {
 public:
  WaitAwaiter(IntrusiveList<Waiter>* queue, Instant deadline) : queue_(queue) {
    waiter_.deadline = deadline;
  }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_.suspend(handle);
    if (queue_ != nullptr) {
      queue_->push_back(waiter_);
    }
  }
  bool await_resume() const noexcept { return !waiter_.timed_out; }

 private:
  IntrusiveList<Waiter>* queue_;
  Waiter waiter_;
};

// Waits in `queue` until `condition` returns true or `deadline` passes, and evaluates to the last
// result of `condition`. The scheduler tests it after each notification, so no frame is needed.
template <typename Condition>
class [[nodiscard]] ConditionAwaiter : Waiter {
 public:
  ConditionAwaiter(IntrusiveList<Waiter>& queue, Condition condition, Instant wait_deadline)
      : queue_(queue), condition_(std::move(condition)) {
    deadline = wait_deadline;
  }

  bool await_ready() { return is_true_ = condition_(); }
  void await_suspend(std::coroutine_handle<> suspended) {
    should_resume = test_condition;
    suspend(suspended);
    queue_.push_back(*this);
  }
  bool await_resume() const noexcept { return is_true_; }

 protected:
  Condition& get_condition() { return condition_; }

 private:
  static bool test_condition(Waiter& waiter) {
    auto& self = static_cast<ConditionAwaiter&>(waiter);
    if (self.await_ready() || self.timed_out) {
      return true;
    }
    self.await_suspend(self.handle);
    return false;
  }

  IntrusiveList<Waiter>& queue_;
  Condition condition_;
  bool is_true_ = false;
};

inline WaitAwaiter sleep_until(Instant deadline) { return {nullptr, deadline}; }
inline WaitAwaiter sleep_for(Duration duration) { return sleep_until(get_time() + duration); }

// A condition variable: wait in a loop that tests the condition. Waiters wake in FIFO order.
class WaitQueue {
 public:
  WaitAwaiter wait() { return {&waiters_, Instant::max()}; }
  WaitAwaiter wait_until(Instant deadline) { return {&waiters_, deadline}; }
  WaitAwaiter wait_for(Duration timeout) { return wait_until(get_time() + timeout); }
  template <typename Condition>
  ConditionAwaiter<Condition> wait_for_condition(Condition condition,
                                                 Instant deadline = Instant::max()) {
    return {waiters_, std::move(condition), deadline};
  }

  void notify_all() {
    while (!waiters_.empty()) {
      waiters_.front().wake();
    }
  }
  bool empty() const { return waiters_.empty(); }

 private:
  IntrusiveList<Waiter> waiters_;
};

// A flag that coroutines can wait for.
class Event {
 public:
  void set() {
    is_set_ = true;
    waiters_.notify_all();
  }
  void reset() { is_set_ = false; }
  bool is_set() const { return is_set_; }

  // Evaluates to whether the flag is set, which is false only after `deadline`.
  auto wait(Instant deadline = Instant::max()) {
    return waiters_.wait_for_condition([this] { return is_set_; }, deadline);
  }

 private:
  bool is_set_ = false;
  WaitQueue waiters_;
};

}  // namespace tandemfs
