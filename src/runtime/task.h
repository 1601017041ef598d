#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "runtime/frame_pool.h"
#include "runtime/scheduler.h"

namespace tandemfs {

class TaskScope;

namespace detail {

struct ScopeMember : ListHook {
  virtual ~ScopeMember() = default;
  virtual void cancel() = 0;
};

// Makes a coroutine the property of a scope. It lies in the coroutine's own frame.
class SpawnedTask final : public ScopeMember {
 public:
  SpawnedTask(TaskScope& scope, std::coroutine_handle<> handle);

  void schedule_start() { start_waiter_.wake(); }
  // Both destroy the frame, and so this object.
  void cancel() override {
    unlink();
    start_waiter_.handle.destroy();
  }
  void handle_completion();

 private:
  TaskScope& scope_;
  Waiter start_waiter_;
};

template <typename T>
struct TaskValue {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_result() { return std::move(*value); }
};

template <>
struct TaskValue<void> {
  std::optional<SpawnedTask> spawned;
  void return_void() {}
  void take_result() {}
};

}  // namespace detail

// Work that a Task represents in place of a coroutine, because it seldom waits or has a frame of
// its own.
template <typename T>
class TaskSource {
 public:
  // Starts the work, unless it has started, and returns whether the result is ready.
  virtual bool try_complete() = 0;
  // Also starts it. Returns the coroutine to resume now, and resumes `continuation` at the end.
  virtual std::coroutine_handle<> wait_for_completion(std::coroutine_handle<> continuation) = 0;
  virtual T take_result() = 0;
  // Cancels unfinished work.
  virtual void destroy() = 0;

 protected:
  ~TaskSource() = default;
};

// Suspends the awaiting coroutine and resumes `next`.
inline auto transfer_to(std::coroutine_handle<> next) {
  struct Awaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> /*self*/) const { return next; }
    std::coroutine_handle<> next;
  };
  return Awaiter{.next = next};
}

// A lazily started coroutine. Destroying a suspended Task cancels it: its frame and the frames
// it awaits are destroyed, and every awaitable in this layer deregisters in its destructor.
// Reference and span parameters must outlive the Task.
template <typename T = void>
class [[nodiscard]] Task {
  static constexpr bool kMayHaveSource = !std::is_void_v<T>;

 public:
  struct promise_type : detail::TaskValue<T> {
    std::coroutine_handle<> continuation = std::noop_coroutine();

    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        if constexpr (std::is_void_v<T>) {
          if (self.promise().spawned) {
            self.promise().spawned->handle_completion();
            return std::noop_coroutine();
          }
        }
        return self.promise().continuation;
      }
    };

    // NOLINTNEXTLINE(modernize-use-equals-default): a defaulted one would zero the whole object.
    promise_type() {}

    // NOLINTNEXTLINE(misc-new-delete-overloads): a coroutine prefers the sized operator delete.
    static void* operator new(size_t byte_count) { return FramePool::allocate_frame(byte_count); }
    static void operator delete(void* frame, size_t byte_count) {
      FramePool::free_frame(frame, byte_count);
    }

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    [[noreturn]] void unhandled_exception() noexcept { std::terminate(); }
  };

  Task() = default;
  explicit Task(TaskSource<T>& source)
    requires kMayHaveSource
      : source_(&source) {}
  Task(Task&& other) noexcept
      : handle_(std::exchange(other.handle_, {})), source_(std::exchange(other.source_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    std::swap(source_, other.source_);
    return *this;
  }
  ~Task() {
    if (handle_) {
      handle_.destroy();
    } else if (has_source()) {
      source_->destroy();
    }
  }

  explicit operator bool() const { return handle_ || has_source(); }

  // Starts a TaskSource. A function that is no coroutine may call it, and then either take the
  // result with await_resume or pass the task on to be awaited.
  bool await_ready() const noexcept { return has_source() && source_->try_complete(); }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    if (has_source()) {
      return source_->wait_for_completion(continuation);
    }
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() {
    return has_source() ? source_->take_result() : handle_.promise().take_result();
  }

 private:
  friend class TaskScope;

  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  bool has_source() const { return kMayHaveSource && source_ != nullptr; }

  std::coroutine_handle<promise_type> handle_;
  TaskSource<T>* source_ = nullptr;
};

// For functions that accept only a Task.
template <typename Awaiter>
auto make_task(Awaiter awaiter) -> Task<decltype(awaiter.await_resume())> {
  co_return co_await awaiter;
}

}  // namespace tandemfs
