#pragma once

// A single-threaded discrete-event simulation of processes, their clocks and their network.
// The seed determines every choice, so a run can be repeated exactly.
//
//   Simulator simulator(seed);                 // Declare it before everything that uses it.
//   SimulatedDisk disk(simulator, kGibibyte);
//   SimulatedProcess& server = simulator.create_process("server");
//   SimulatedProcess& client = simulator.create_process("client");
//   server.spawn(serve(server, disk));         // A SimulatedProcess is also the Network.
//   auto stream = client.run(client.connect({"server", 7000}));
//   simulator.get_network().partition("client", "server");
//   simulator.run_for(std::chrono::seconds(5));
//   server.kill();

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "runtime/task_scope.h"
#include "simulator/random.h"
#include "simulator/simulated_network.h"

namespace tandemfs {

class SimulatedProcess;
class Simulator;

struct ProcessOptions {
  // Rate error of the monotonic clock in parts per million; positive is fast.
  int64_t clock_drift_ppm = 0;
  // start_tls fails with EACCES between processes whose values differ.
  uint64_t cluster_key = 0;
  // A process with the same clock_drift_ppm, whose monotonic clock this one reads.
  SimulatedProcess* clock_source = nullptr;
};

enum class KillMode : uint8_t {
  kProcess,  // Peers receive a reset.
  kHost,     // Peers receive nothing until another process is created with the host name.
};

// Simulated time that `run` allows a task before it aborts the test.
inline constexpr Duration kDefaultRunTimeout = std::chrono::hours(1);

class SimulatedProcess final : public Scheduler, public Network {
 public:
  SimulatedProcess(Simulator& simulator, std::string host, ProcessOptions options);

  Instant get_time() override;
  int64_t get_wall_time_ns() override;
  uint64_t generate_random() override;
  Task<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override;
  // Listens on this process's host, whatever `endpoint.host` is.
  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint) override;

  // Starts `task` in this process. The process owns it until it finishes or is killed.
  void spawn(Task<> task);
  // Spawns `task` and advances the simulation until it finishes. Not callable from a coroutine.
  template <typename T>
  T run(Task<T> task, Duration timeout = kDefaultRunTimeout);

  // Drops the connections and listeners, then destroys the spawned tasks. No coroutine of this
  // process runs again; to restart, create another process with the same host name. A process
  // must not kill itself; use Simulator::schedule.
  void kill(KillMode mode = KillMode::kProcess);
  // A paused process runs nothing. Its clocks advance and its host still accepts bytes.
  void pause() { is_paused_ = true; }
  // Also stops the monotonic clock, as a hypervisor can.
  void pause_with_clock();
  void resume();
  void shift_wall_clock(Duration offset) { wall_clock_offset_ += offset; }

  const std::string& get_host() const { return host_; }
  const ProcessOptions& get_options() const { return options_; }
  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return is_paused_; }

 private:
  friend class Simulator;

  bool is_runnable() const { return !is_paused_ && (is_due_ || has_ready_coroutines()); }
  void run_iteration();
  void schedule_next_deadline();

  Simulator& simulator_;
  std::string host_;
  ProcessOptions options_;
  Duration clock_origin_;
  std::optional<Instant> stopped_clock_time_;
  Duration wall_clock_offset_{};
  // The earliest simulated time at which a scheduled event makes this process due.
  Duration wakeup_time_ = Duration::max();
  bool is_due_ = false;
  bool is_alive_ = true;
  bool is_paused_ = false;
  TaskScope scope_;
};

class Simulator {
 public:
  // The main process, whose host is "main", is the current scheduler outside all coroutines.
  explicit Simulator(uint64_t seed = 1);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  // The reference is valid for the lifetime of the simulator. Processes may share a host.
  SimulatedProcess& create_process(std::string host, ProcessOptions options = {});
  SimulatedProcess& get_main_process() { return *processes_.front(); }
  SimulatedNetwork& get_network() { return network_; }
  Random& get_random() { return random_; }
  // Time since the start of the simulation, without drift.
  Duration get_elapsed_time() const { return elapsed_time_; }

  // Calls `callback` after `delay`, outside all coroutines.
  void schedule(Duration delay, std::function<void()> callback);

  template <typename T>
  T run(Task<T> task, Duration timeout = kDefaultRunTimeout) {
    return get_main_process().run(std::move(task), timeout);
  }
  void run_for(Duration duration);
  // Advances until `condition` holds, or returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = kDefaultRunTimeout);

  // Kills every process, the main process included. Call it before destroying objects that
  // spawned tasks refer to.
  void kill_all_processes();

  // A hash of the time of every event and of every value added. Equal for equal runs.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value);

 private:
  friend class SimulatedProcess;
  friend class SimulatedNetwork;

  struct ScheduledCallback {
    Duration time;
    uint64_t sequence;
    std::function<void()> callback;

    bool operator>(const ScheduledCallback& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  void run_runnable_processes();

  Random random_;
  Duration elapsed_time_{};
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  std::vector<SimulatedProcess*> live_processes_;
  std::vector<ScheduledCallback> callback_heap_;
  SimulatedNetwork network_;
  std::optional<Scheduler::Activation> main_activation_;
};

namespace detail {
template <typename T, typename Value>
Task<> store_task_result(Task<T> task, std::optional<Value>& result) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    result.emplace();
  } else {
    result.emplace(co_await task);
  }
}
}  // namespace detail

template <typename T>
T SimulatedProcess::run(Task<T> task, Duration timeout) {
  std::optional<typename TaskScope::RunAwaiter<T>::Value> result;
  spawn(detail::store_task_result(std::move(task), result));
  const bool task_finished_before_timeout =
      simulator_.run_until([&] { return result.has_value(); }, timeout);
  CHECK(task_finished_before_timeout);
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

}  // namespace tandemfs
