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

inline WaitAwaiter sleep_until(Instant deadline) { return {nullptr, deadline}; }
inline WaitAwaiter sleep_for(Duration duration) { return sleep_until(get_time() + duration); }

// A condition variable: wait in a loop that tests the condition. Waiters wake in FIFO order.
class WaitQueue {
 public:
  WaitAwaiter wait() { return {&waiters_, Instant::max()}; }
  WaitAwaiter wait_until(Instant deadline) { return {&waiters_, deadline}; }
  WaitAwaiter wait_for(Duration timeout) { return wait_until(get_time() + timeout); }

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

  // Returns whether the flag is set, which is false only after `deadline`.
  Task<bool> wait(Instant deadline = Instant::max()) {
    while (!is_set_ && co_await waiters_.wait_until(deadline)) {
    }
    co_return is_set_;
  }

 private:
  bool is_set_ = false;
  WaitQueue waiters_;
};

}  // namespace tandemfs
