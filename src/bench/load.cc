#include "bench/load.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <csignal>

#include "bench/consumer.h"
#include "bench/phase.h"
#include "bench/producer.h"

namespace tandemfs::bench {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

double convert_ns_to_ms(auto nanoseconds) { return static_cast<double>(nanoseconds) / 1e6; }

double convert_ns_to_seconds(uint64_t nanoseconds) { return convert_ns_to_ms(nanoseconds) / 1e3; }

double get_percentile_ms(const Histogram& latency_us, double percent) {
  return static_cast<double>(latency_us.get_percentile(percent)) / 1e3;
}

// User and system time of the worker processes that have exited.
double get_worker_cpu_seconds() {
  rusage usage{};
  ::getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

Schedule create_schedule(const BenchOptions& options) {
  Schedule schedule;
  // The delay lets all worker processes start before the first delivery is due.
  schedule.start = Clock::now() + 20ms + options.mounts.size() * 3ms;
  schedule.warmup_end =
      schedule.start + std::chrono::round<Clock::duration>(Seconds(options.warmup_seconds));
  schedule.end = options.has_fixed_count()
                     ? Clock::time_point::max()
                     : schedule.warmup_end +
                           std::chrono::round<Clock::duration>(Seconds(options.duration_seconds));
  return schedule;
}

// Runs in the parent process: samples the shared counters and receives the stop signals.
class LoadMonitor {
 public:
  LoadMonitor(RunState& state, const Schedule& schedule)
      : state_(state),
        counters_(state.get_counters()),
        schedule_(schedule),
        mounts_(state.mounts.first(state.options.mounts.size())),
        interval_(std::chrono::round<Clock::duration>(Seconds(state.options.interval_seconds))),
        next_sample_time_(schedule.start + (schedule.warmup_end - schedule.start) % interval_ +
                          interval_) {
    report_.timeline_start_unix_seconds =
        Seconds(std::chrono::system_clock::now().time_since_epoch() +
                (schedule.warmup_end - Clock::now()))
            .count();
    ::sigemptyset(&stop_signals_);
    ::sigaddset(&stop_signals_, SIGINT);
    ::sigaddset(&stop_signals_, SIGTERM);
    ::sigprocmask(SIG_BLOCK, &stop_signals_, &original_mask_);
  }
  ~LoadMonitor() { ::sigprocmask(SIG_SETMASK, &original_mask_, nullptr); }

  void poll_progress() {
    const timespec no_wait{};
    if (::sigtimedwait(&stop_signals_, nullptr, &no_wait) > 0) {
      counters_.is_stop_requested = true;
      // A second signal terminates the process.
      ::sigprocmask(SIG_SETMASK, &original_mask_, nullptr);
    }
    if (Clock::now() >= next_sample_time_) {
      take_sample();
      next_sample_time_ += interval_;
    }
    if (!is_draining_ && state_.are_producers_finished()) {
      is_draining_ = true;
      report_.consumer_backlog = std::max<int64_t>(counters_.backlog, 0);
    }
  }

  LoadReport create_report(double cpu_seconds) {
    const Latencies latencies = sum_latencies(state_);
    report_.delivery_count = latencies.delivery.get_count();
    const double divisor = std::max(static_cast<double>(report_.delivery_count), 1.0);
    Clock::time_point last_completion = schedule_.warmup_end;
    double megabytes = 0;
    Histogram small_latency_us;
    for (MountState& mount : mounts_) {
      small_latency_us.add_counts(mount.small_latency_us);
      if (state_.options.reports_mounts) {
        report_.mounts.push_back(create_mount_report(mount));
      }
      last_completion =
          std::max(last_completion, Clock::time_point(Clock::duration(mount.last_completion_ns)));
      megabytes += static_cast<double>(mount.delivered_bytes) / 1e6;
      report_.max_ms = std::max(report_.max_ms, convert_ns_to_ms(mount.max_latency_ns.load()));
      if (!mount.has_failed && state_.options.is_measured(&mount - mounts_.data())) {
        report_.longest_stall_ms =
            std::max(report_.longest_stall_ms, convert_ns_to_ms(mount.longest_stall_ns.load()));
        report_.unsent_count += count_unsent_deliveries(mount);
      }
      for (size_t step = 0; step < kStepNames.size(); ++step) {
        report_.mean_step_ms[step] += convert_ns_to_ms(mount.step_total_ns[step].load()) / divisor;
      }
    }
    if (!state_.options.has_fixed_count() && !counters_.is_stop_requested) {
      last_completion = std::max(last_completion, schedule_.end);
    }
    report_.seconds = Seconds(last_completion - schedule_.warmup_end).count();
    if (report_.delivery_count > 0) {
      report_.rate = divisor / report_.seconds;
      report_.megabytes_per_second = megabytes / report_.seconds;
      report_.generator_cpu_us_per_delivery =
          cpu_seconds * 1e6 / static_cast<double>(state_.get_started_count());
    }
    set_percentiles(latencies, report_);
    report_.small_p99_ms = std::min(get_percentile_ms(small_latency_us, 99), report_.max_ms);
    report_.generator_cpu_cores = cpu_seconds / Seconds(Clock::now() - schedule_.start).count();
    if (state_.options.consumers_per_mount == 0) {
      report_.consumer_backlog = 0;
    }
    return report_;
  }

 private:
  MountReport create_mount_report(const MountState& mount) const {
    const Clock::time_point finish_time(Clock::duration(mount.last_completion_ns));
    MountReport report{
        .delivery_count = mount.latencies.delivery.get_count(),
        .finish_seconds = std::max(Seconds(finish_time - schedule_.warmup_end).count(), 0.0),
        .latency_seconds = convert_ns_to_seconds(mount.latency_total_ns),
        .cpu_seconds = convert_ns_to_seconds(mount.cpu_ns),
        .run_queue_seconds = convert_ns_to_seconds(mount.run_queue_ns)};
    for (const auto& step_ns : mount.step_total_ns) {
      report.call_seconds += convert_ns_to_seconds(step_ns);
    }
    return report;
  }

  uint64_t count_unsent_deliveries(const MountState& mount) const {
    const BenchOptions& options = state_.options;
    if (options.rate == 0 || options.has_fixed_count() || counters_.is_stop_requested) {
      return 0;
    }
    const auto scheduled_count =
        static_cast<uint64_t>(options.rate * Seconds(schedule_.end - schedule_.start).count()) /
        mounts_.size();
    // Each thread ends by taking one schedule index that it does not use.
    return std::max(scheduled_count + options.threads_per_mount, mount.next_schedule_index.load()) -
           mount.next_schedule_index;
  }

  void take_sample() {
    Histogram interval;
    for (MountState& mount : mounts_) {
      interval.add_counts(mount.latencies.delivery);
    }
    interval.subtract_counts(sampled_latency_us_);
    sampled_latency_us_.add_counts(interval);
    const Sample sample{interval.get_count(), get_percentile_ms(interval, 99)};
    const uint64_t acknowledged_count = counters_.acknowledged_count;
    const uint64_t new_count =
        acknowledged_count - std::exchange(sampled_count_, acknowledged_count);
    std::string line =
        fmt::format("{:4g} s {:7.0f}/s", Seconds(next_sample_time_ - schedule_.start).count(),
                    static_cast<double>(new_count) / Seconds(interval_).count());
    if (next_sample_time_ <= schedule_.warmup_end) {
      line += "  warm-up";
    } else if (!is_draining_) {
      report_.timeline.push_back(sample);
      line += fmt::format("  p50 {:.2f} ms  p99 {:.2f} ms", get_percentile_ms(interval, 50),
                          sample.p99_ms);
    }
    if (state_.options.consumers_per_mount > 0) {
      line += fmt::format("  consumed {}", counters_.consumed_count.load());
    }
    if (state_.options.show_progress) {
      fmt::print(stderr, "{}  delivered {}  failures {}\n", line, acknowledged_count,
                 counters_.failure_count.load());
    }
  }

  RunState& state_;
  Counters& counters_;
  const Schedule schedule_;
  const std::span<MountState> mounts_;
  sigset_t stop_signals_{};
  sigset_t original_mask_{};
  const Clock::duration interval_;
  Clock::time_point next_sample_time_;
  Histogram sampled_latency_us_;
  uint64_t sampled_count_ = 0;
  bool is_draining_ = false;
  LoadReport report_;
};

}  // namespace

Latencies sum_latencies(RunState& state) {
  Latencies total;
  for (MountState& mount : state.mounts.first(state.options.mounts.size())) {
    total.add_counts(mount.latencies);
  }
  return total;
}

void set_percentiles(const Latencies& latencies, LoadReport& report) {
  for (size_t step = 0; step < kStepNames.size(); ++step) {
    report.step_p50_ms[step] = get_percentile_ms(latencies.steps[step], 50);
    report.step_p99_ms[step] = get_percentile_ms(latencies.steps[step], 99);
  }
  const Histogram& latency_us = latencies.delivery;
  report.p50_ms = std::min(get_percentile_ms(latency_us, 50), report.max_ms);
  report.p99_ms = std::min(get_percentile_ms(latency_us, 99), report.max_ms);
  report.p999_ms = std::min(get_percentile_ms(latency_us, 99.9), report.max_ms);
  report.delayed_percent = 100.0 * static_cast<double>(latency_us.count_values_above(100'000)) /
                           static_cast<double>(std::max<uint64_t>(latency_us.get_count(), 1));
}

Result<LoadReport> run_load(RunState& state, const std::vector<size_t>& mount_indexes) {
  const BenchOptions& options = state.options;
  const bool has_readers = options.workload.layout == Layout::kRace;
  const size_t thread_count =
      options.threads_per_mount +
      (has_readers ? options.readers_per_mount : options.consumers_per_mount);
  const double initial_cpu_seconds = get_worker_cpu_seconds();
  const Schedule schedule = create_schedule(options);
  LoadMonitor monitor(state, schedule);
  const auto worker = [&](size_t mount_index, size_t thread_index) {
    if (thread_index < options.threads_per_mount) {
      run_producer(state, mount_index, schedule);
    } else if (has_readers) {
      run_reader(state, mount_index);
    } else {
      run_consumer(state, mount_index);
    }
  };
  TRY(run_on_mounts(state, mount_indexes, thread_count, worker, [&] { monitor.poll_progress(); }));
  return monitor.create_report(get_worker_cpu_seconds() - initial_cpu_seconds);
}

}  // namespace tandemfs::bench
