#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/run_state.h"

namespace tandemfs::bench {

// One BenchOptions::interval_seconds of the measured time.
struct Sample {
  uint64_t delivery_count = 0;
  double p99_ms = 0;
};

// The times are sums over the mount's measured deliveries.
struct MountReport {
  uint64_t delivery_count = 0;
  double finish_seconds = 0;  // From the end of the warm-up to the last delivery.
  double latency_seconds = 0;
  double call_seconds = 0;  // The latency without the wait for a free thread.
  double cpu_seconds = 0;
  double run_queue_seconds = 0;
};

// Measurements of the load phase, without the warm-up.
struct LoadReport {
  double seconds = 0;
  uint64_t delivery_count = 0;
  double rate = 0;
  double megabytes_per_second = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double delayed_percent = 0;  // The share of latencies above 100 ms.
  double small_p99_ms = 0;     // Of the bodies up to 64 KiB.
  double max_ms = 0;
  double longest_stall_ms = 0;
  std::array<double, kStepNames.size()> mean_step_ms{};
  std::array<double, kStepNames.size()> step_p50_ms{};
  std::array<double, kStepNames.size()> step_p99_ms{};
  // Open loop: deliveries of live mounts that were scheduled before the end and never started.
  uint64_t unsent_count = 0;
  // Acknowledged names minus consumed ones when the producers finished.
  uint64_t consumer_backlog = 0;
  double generator_cpu_cores = 0;
  double generator_cpu_us_per_delivery = 0;
  double timeline_start_unix_seconds = 0;
  std::vector<Sample> timeline;
  // With BenchOptions::reports_mounts. In a group, only this generator's.
  std::vector<MountReport> mounts;
};

struct Report {
  bool is_successful() const { return errors.empty() && mismatches.empty(); }

  std::string directory;
  bool uses_directory_descriptors = false;
  // Absent with --verify.
  std::optional<LoadReport> load;
  uint64_t acknowledged_count = 0;
  uint64_t unknown_count = 0;
  uint64_t consumed_count = 0;
  uint64_t read_count = 0;
  uint64_t verified_count = 0;
  // Every mount failed, and the record file is to be verified later.
  bool is_verification_deferred = false;
  std::vector<std::string> failed_mounts;
  std::map<std::string, uint64_t> errors;
  std::map<std::string, uint64_t> mismatches;
};

// Fills in the counts, errors and mismatches.
void collect_counts(const RunState& state, Report& report);
std::string format_as_text(const Report& report);
std::string format_as_json(const Report& report);

}  // namespace tandemfs::bench
