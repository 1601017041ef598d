#include "simulator/simulator.h"

#include <algorithm>

namespace tandemfs {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr std::chrono::seconds kWallClockOrigin(1'800'000'000);
// Time passes between two timer expirations, so a loop of zero-length sleeps makes progress.
constexpr std::chrono::microseconds kTimerResolution(1);

}  // namespace

SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string host, ProcessOptions options)
    : simulator_(simulator),
      host_(std::move(host)),
      options_(options),
      clock_origin_(
          simulator.get_random().draw_duration(std::chrono::hours(1), std::chrono::hours(1000))) {}

Instant SimulatedProcess::get_time() {
  if (options_.clock_source != nullptr) {
    return options_.clock_source->get_time();
  }
  const Duration elapsed = simulator_.get_elapsed_time();
  const auto drift = static_cast<__int128>(elapsed.count()) * options_.clock_drift_ppm / kMillion;
  return stopped_clock_time_.value_or(
      Instant(clock_origin_ + elapsed + Duration(static_cast<int64_t>(drift))));
}

int64_t SimulatedProcess::get_wall_time_ns() {
  return (kWallClockOrigin + simulator_.get_elapsed_time() + wall_clock_offset_).count();
}

uint64_t SimulatedProcess::generate_random() { return simulator_.get_random().draw(); }

Task<Result<std::unique_ptr<Stream>>> SimulatedProcess::connect(Endpoint endpoint) {
  return simulator_.get_network().connect(*this, std::move(endpoint));
}

Result<std::unique_ptr<Listener>> SimulatedProcess::listen(const Endpoint& endpoint) {
  return simulator_.get_network().listen(*this, endpoint.port);
}

void SimulatedProcess::spawn(Task<> task) {
  const Activation activation(*this);
  scope_.spawn(std::move(task));
}

void SimulatedProcess::kill(KillMode mode) {
  if (!std::exchange(is_alive_, false)) {
    return;
  }
  std::erase(simulator_.live_processes_, this);
  simulator_.get_network().disconnect_process(*this, mode == KillMode::kHost);
  const Activation activation(*this);
  scope_.close();
}

void SimulatedProcess::pause_with_clock() {
  stopped_clock_time_ = get_time();
  pause();
}

void SimulatedProcess::resume() {
  if (const std::optional<Instant> time = std::exchange(stopped_clock_time_, std::nullopt)) {
    clock_origin_ -= get_time() - *time;
  }
  is_paused_ = false;
  is_due_ = true;
}

void SimulatedProcess::run_iteration() {
  is_due_ = false;
  run_ready_coroutines();
  simulator_.get_network().transmit_send_buffers();
  schedule_next_deadline();
}

void SimulatedProcess::schedule_next_deadline() {
  const std::optional<Instant> deadline = get_next_deadline();
  if (!deadline) {
    return;
  }
  const Duration local_delay =
      std::min<Duration>(std::max(*deadline, get_time()) - get_time(), kDefaultRunTimeout);
  const Duration delay = local_delay * kMillion / (kMillion + options_.clock_drift_ppm);
  const Duration wakeup_time = simulator_.get_elapsed_time() + delay + kTimerResolution;
  if (wakeup_time + kTimerResolution >= wakeup_time_) {
    return;
  }
  wakeup_time_ = wakeup_time;
  simulator_.schedule(delay + kTimerResolution, [this, wakeup_time] {
    if (wakeup_time_ == wakeup_time) {
      wakeup_time_ = Duration::max();
      is_due_ = true;
    }
  });
}

Simulator::Simulator(uint64_t seed) : random_(seed), network_(*this) {
  main_activation_.emplace(create_process("main"));
}

Simulator::~Simulator() { kill_all_processes(); }

SimulatedProcess& Simulator::create_process(std::string host, ProcessOptions options) {
  network_.power_on_host(host);
  processes_.push_back(std::make_unique<SimulatedProcess>(*this, std::move(host), options));
  live_processes_.push_back(processes_.back().get());
  return *processes_.back();
}

void Simulator::kill_all_processes() {
  while (!live_processes_.empty()) {
    live_processes_.back()->kill();
  }
}

void Simulator::schedule(Duration delay, std::function<void()> callback) {
  callback_heap_.push_back({elapsed_time_ + delay, next_sequence_++, std::move(callback)});
  std::ranges::push_heap(callback_heap_, std::greater<>());
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = elapsed_time_ + timeout;
  while (true) {
    run_runnable_processes();
    if (condition()) {
      return true;
    }
    if (callback_heap_.empty() || callback_heap_.front().time > deadline) {
      elapsed_time_ = deadline;
      return false;
    }
    std::ranges::pop_heap(callback_heap_, std::greater<>());
    const ScheduledCallback next = std::move(callback_heap_.back());
    callback_heap_.pop_back();
    elapsed_time_ = next.time;
    add_to_trace(next.time.count());
    next.callback();
  }
}

void Simulator::run_runnable_processes() {
  network_.transmit_send_buffers();
  while (true) {
    const auto process = std::ranges::find_if(live_processes_, &SimulatedProcess::is_runnable);
    if (process == live_processes_.end()) {
      return;
    }
    (*process)->run_iteration();
  }
}

void Simulator::add_to_trace(uint64_t value) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  trace_hash_ = (std::rotl(trace_hash_, 23) ^ value) * kOddMultiplier;
}

}  // namespace tandemfs
