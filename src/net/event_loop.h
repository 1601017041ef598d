#pragma once

// The real scheduler and network of one thread: epoll, CLOCK_BOOTTIME, TCP and TLS-PSK.

#include <functional>

#include "net/cluster_key.h"
#include "net/network.h"
#include "net/poller.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// Only `post` is thread-safe. Destroy every stream, listener and task before their loop.
class EventLoop final : public Scheduler, public Network {
 public:
  explicit EventLoop(const ClusterKey& key);
  ~EventLoop() override;

  // Runs the loop on this thread, as its current scheduler, until `task` has finished. Sends
  // the buffered bytes that sockets accept without blocking before it returns.
  template <typename T>
  T run(Task<T> task) {
    const Activation activation(*this);
    bool is_finished = false;
    TaskScope scope;
    scope.spawn(run_and_set_flag(task, is_finished));
    run_until_set(is_finished);
    return task.await_resume();
  }

  // Calls `function` on the loop's thread, in order of posting, with the loop as the current
  // scheduler. A function that has not run is destroyed with the loop.
  void post(std::function<void()> function);

  // The watcher's wait_for_event returns when `fd` becomes readable or has an error, or spuriously.
  // Read until EAGAIN immediately before each wait. Does not take ownership of `fd`.
  std::unique_ptr<Poller::Watcher> watch_input(int fd);

  // Waits for SIGINT or SIGTERM and returns its number. The handlers are installed when the
  // first call starts, and from then on a signal is queued until the next call.
  Task<int> wait_for_termination_signal();

  // Takes ownership of an accepted TCP socket. The stream is the server in start_tls.
  std::unique_ptr<Stream> adopt_socket(int fd);

  // After an event, polls without blocking for up to `duration` before the thread sleeps. That
  // saves a wakeup when the next event follows closely. The thread yields between polls.
  void set_polling_duration(Duration duration);
  // The same, but only while at least half of the CPUs have no runnable thread.
  void set_spare_cpu_polling_duration(Duration duration);

  // Lets local clients share packets; see send_batcher.h. `count_waiting_clients` returns how many
  // have an unanswered request.
  void enable_send_batching(std::function<size_t()> count_waiting_clients);

  // If this lookup succeeds, `connect` does not wait for a slow name server.
  Task<> resolve_host_name(Endpoint endpoint);

  Task<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override;
  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint) override;

  Instant get_time() override;
  int64_t get_wall_time_ns() override;
  uint64_t generate_random() override;

 private:
  struct State;

  template <typename T>
  static Task<> run_and_set_flag(Task<T>& task, bool& is_finished) {
    struct CompletionAwaiter : std::suspend_always {
      Task<T>& task;
      auto await_suspend(std::coroutine_handle<> handle) { return task.await_suspend(handle); }
    };
    co_await CompletionAwaiter{{}, task};
    is_finished = true;
  }

  void run_until_set(const bool& is_finished);
  bool should_yield_before_send();
  void wait_for_events();

  std::unique_ptr<State> state_;
};

}  // namespace tandemfs
