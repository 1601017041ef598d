#include "bench/generator_group.h"

#include <fmt/format.h>

#include <bit>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/load.h"
#include "bench/prepare.h"
#include "bench/record_file.h"
#include "bench/verifier.h"

namespace tandemfs::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, delivery_count, p99_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadReport, seconds, delivery_count, megabytes_per_second,
                                   small_p99_ms, max_ms, longest_stall_ms, mean_step_ms,
                                   unsent_count, consumer_backlog, generator_cpu_cores,
                                   generator_cpu_us_per_delivery, timeline_start_unix_seconds,
                                   timeline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, acknowledged_count, unknown_count, consumed_count,
                                   verified_count, errors, mismatches)

namespace {

using namespace std::chrono_literals;
using HistogramCounts = std::array<uint64_t, sizeof(Latencies) / sizeof(uint64_t)>;

constexpr auto kBarrierTimeout = 600s;
constexpr auto kBarrierPollInterval = 20ms;

// The group's directory has one subdirectory for each phase, with one file from each generator.
class GroupDirectory {
 public:
  explicit GroupDirectory(const BenchOptions& options)
      : group_(options.group),
        parent_path_(fmt::format("{}/{}", options.mounts[0], options.workload.directory)),
        path_(fmt::format("{}/group-{}", parent_path_, group_.name)) {}

  std::string get_path(std::string_view phase, uint32_t index) const {
    return fmt::format("{}/{}/{}", path_, phase, index);
  }

  Result<File> create_file(std::string_view phase) const {
    for (const std::string& path : {parent_path_, path_, fmt::format("{}/{}", path_, phase)}) {
      TRY(create_directory(path));
    }
    Result<File> file = File::open(get_path(phase, group_.index), O_WRONLY | O_CREAT | O_EXCL);
    if (!file && file.error().code == EEXIST) {
      return make_error(EEXIST, fmt::format("--group {:?} already has --group-index {}; each run "
                                            "needs a new name",
                                            group_.name, group_.index));
    }
    return file;
  }

  // Returns once every generator has called this with `phase`.
  Status wait_for_group(std::string_view phase) const {
    TRY(TRY(create_file(phase)).close());
    for (const auto deadline = Clock::now() + kBarrierTimeout;;) {
      uint32_t count = 0;
      TRY(list_directory(fmt::format("{}/{}", path_, phase), [&](std::string_view) {
        ++count;
        return Status{};
      }));
      if (count >= group_.size) {
        return {};
      }
      if (Clock::now() > deadline) {
        return make_error(ETIMEDOUT, fmt::format("{} of {} generators were {} after {} s", count,
                                                 group_.size, phase, kBarrierTimeout.count()));
      }
      std::this_thread::sleep_for(kBarrierPollInterval);
    }
  }

 private:
  const GroupOptions group_;
  const std::string parent_path_;
  const std::string path_;
};

// Means and rates are summed as totals here, and divided in finish_merged_load.
void add_load(const LoadReport& load, LoadReport& total) {
  const auto weight = static_cast<double>(load.delivery_count);
  total.seconds = std::max(total.seconds, load.seconds);
  total.delivery_count += load.delivery_count;
  total.megabytes_per_second += load.megabytes_per_second * load.seconds;
  total.small_p99_ms = std::max(total.small_p99_ms, load.small_p99_ms);
  total.max_ms = std::max(total.max_ms, load.max_ms);
  total.longest_stall_ms = std::max(total.longest_stall_ms, load.longest_stall_ms);
  total.unsent_count += load.unsent_count;
  total.consumer_backlog += load.consumer_backlog;
  total.generator_cpu_cores += load.generator_cpu_cores;
  total.generator_cpu_us_per_delivery += load.generator_cpu_us_per_delivery * weight;
  for (size_t step = 0; step < kStepNames.size(); ++step) {
    total.mean_step_ms[step] += load.mean_step_ms[step] * weight;
  }
  total.timeline_start_unix_seconds =
      std::max(total.timeline_start_unix_seconds, load.timeline_start_unix_seconds);
  total.timeline.resize(std::max(total.timeline.size(), load.timeline.size()));
  for (size_t index = 0; index < load.timeline.size(); ++index) {
    Sample& sample = total.timeline[index];
    sample.delivery_count += load.timeline[index].delivery_count;
    sample.p99_ms = std::max(sample.p99_ms, load.timeline[index].p99_ms);
  }
}

void finish_merged_load(const Latencies& latencies, LoadReport& total) {
  if (total.delivery_count == 0) {
    return;
  }
  const auto count = static_cast<double>(total.delivery_count);
  total.rate = count / total.seconds;
  total.megabytes_per_second /= total.seconds;
  total.generator_cpu_us_per_delivery /= count;
  for (double& mean : total.mean_step_ms) {
    mean /= count;
  }
  set_percentiles(latencies, total);
}

void add_counts(const Report& report, Report& total) {
  total.acknowledged_count += report.acknowledged_count;
  total.unknown_count += report.unknown_count;
  total.consumed_count += report.consumed_count;
  total.verified_count += report.verified_count;
  for (const auto& [name, count] : report.errors) {
    total.errors[name] += count;
  }
  for (const auto& [name, count] : report.mismatches) {
    total.mismatches[name] += count;
  }
}

Result<Report> merge_results(const BenchOptions& options, const GroupDirectory& directory,
                             const std::vector<MountReport>& own_mounts) {
  Report total{.directory = options.workload.directory};
  LoadReport load{.mounts = own_mounts};
  Latencies latencies;
  Bytes buffer;
  for (uint32_t index = 0; index < options.group.size; ++index) {
    const std::string path = directory.get_path("result", index);
    const ByteSpan content = TRY(read_file(path, buffer));
    try {
      const auto result = nlohmann::json::parse(as_string_view(content));
      add_counts(result.at("counts"), total);
      add_load(result.at("load"), load);
      // get() would expand to one expression for each element, on which clang-tidy stalls.
      HistogramCounts counts;
      auto histograms = std::bit_cast<Latencies>(result.at("latency_us").get_to(counts));
      latencies.add_counts(histograms);
    } catch (const nlohmann::json::exception& error) {
      return make_error(EBADMSG, fmt::format("result file {:?}: {}", path, error.what()));
    }
  }
  finish_merged_load(latencies, load);
  total.load = std::move(load);
  return total;
}

// Adds the errors, the mismatches and the verified count to `report`.
Status verify_next_generator(BenchOptions options, const GroupDirectory& directory,
                             Report& report) {
  options.verify_path =
      directory.get_path("record", (options.group.index + 1) % options.group.size);
  const std::unique_ptr<RunState> state = TRY(read_record(options));
  TRY(verify_deliveries(*state, std::vector<bool>(kMaxMountCount)));
  if (options.cleanup && state->get_counters().failure_count == 0) {
    TRY(remove_deliveries(*state, find_live_mounts(*state)));
  }
  Report verification;
  collect_counts(*state, verification);
  verification.acknowledged_count = 0;
  verification.unknown_count = 0;
  add_counts(verification, report);
  return {};
}

}  // namespace

Result<Report> run_generator_group(BenchOptions options) {
  options.rate /= options.group.size;
  options.delivery_count = options.group.get_share(options.delivery_count);
  const GroupDirectory directory(options);
  File record_file = TRY(directory.create_file("record"));
  RunState state(options);
  const std::vector<size_t> mount_indexes = find_live_mounts(state);
  TRY(prepare_directory(state, mount_indexes));
  TRY(directory.wait_for_group("prepared"));
  const LoadReport load = TRY(run_load(state, mount_indexes));
  TRY(write_record(state, record_file));
  TRY(record_file.close());
  TRY(directory.wait_for_group("recorded"));

  Report counts;
  collect_counts(state, counts);
  TRY(verify_next_generator(options, directory, counts));
  const nlohmann::json result = {
      {"counts", counts},
      {"load", load},
      {"latency_us", std::bit_cast<HistogramCounts>(sum_latencies(state))}};
  File result_file = TRY(directory.create_file("result"));
  TRY(result_file.write_all(as_byte_span(result.dump())));
  TRY(result_file.close());
  TRY(directory.wait_for_group("verified"));
  return merge_results(options, directory, load.mounts);
}

}  // namespace tandemfs::bench
