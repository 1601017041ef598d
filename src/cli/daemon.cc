#include "cli/daemon.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <thread>

#include "base/counter.h"

namespace tandemfs {
namespace {

void log_counters() {
  std::string text;
  for (const auto& [name, value] : Counter::get_all_values()) {
    if (value != 0) {
      text += fmt::format(" {}={}", name, value);
    }
  }
  spdlog::info("counters:{}", text);
}

// Logs the counters on SIGUSR1 and on destruction, from a thread that takes no other signal.
class CounterLogger {
 public:
  CounterLogger() {
    sigset_t all_signals;
    sigset_t caller_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &caller_mask);
    thread_ = std::jthread(log_counters_on_signal);
    sigaddset(&caller_mask, SIGUSR1);
    pthread_sigmask(SIG_SETMASK, &caller_mask, nullptr);
  }
  ~CounterLogger() {
    thread_.request_stop();
    pthread_kill(thread_.native_handle(), SIGUSR1);
  }

 private:
  static void log_counters_on_signal(const std::stop_token& stop_token) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGUSR1);
    do {
      int signal_number = 0;
      sigwait(&signals, &signal_number);
      log_counters();
    } while (!stop_token.stop_requested());
  }

  std::jthread thread_;
};

Task<> close_scope_on_signal(EventLoop& loop, TaskScope& scope) {
  co_await wait_for_stop_signal(loop);
  scope.close();
}

Task<std::optional<Status>> race_termination_signal(EventLoop& loop, Task<Status> task) {
  TaskScope task_scope;
  TaskScope signal_scope;
  signal_scope.spawn(close_scope_on_signal(loop, task_scope));
  co_return co_await task_scope.run(std::move(task));
}

}  // namespace

Status run_as_daemon(const Settings& settings, MetricsPortOffset port_offset, uint32_t id,
                     const std::function<Status()>& serve) {
  std::signal(SIGPIPE, SIG_IGN);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  const CounterLogger counter_logger;
  TRY(start_metrics_server(settings, port_offset, id));
  return serve();
}

void raise_server_priority(const Settings& settings) {
  // A real-time thread that polls would yield to no ordinary one.
  if (settings.optimizations.disables_server_priority ||
      settings.polling_duration > Duration::zero()) {
    return;
  }
  const sched_param parameters{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_RR, &parameters) != 0) {
    spdlog::info("{}",
                 make_system_error(errno, "running without real-time priority").value().message);
  }
}

void notify_readiness() { sd_notify(/*unset_environment=*/0, "READY=1"); }

Task<> wait_for_stop_signal(EventLoop& loop) {
  spdlog::info("stopping on signal {}", co_await loop.wait_for_termination_signal());
}

std::optional<Status> run_until_termination_signal(EventLoop& loop, Task<Status> task) {
  return loop.run(race_termination_signal(loop, std::move(task)));
}

}  // namespace tandemfs
