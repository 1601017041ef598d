#include "bench/report.h"

#include <fmt/format.h>

#include <cstring>
#include <nlohmann/json.hpp>

namespace tandemfs::bench {
namespace {

std::string format_counts(const std::map<std::string, uint64_t>& counts) {
  std::string text;
  for (const auto& [name, count] : counts) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", name, count);
  }
  return text.empty() ? "0" : text;
}

std::string format_load(const LoadReport& load) {
  std::string text = fmt::format(
      "rate           {:.0f} deliveries/s ({} in {:.2f} s, {:.1f} MB/s)\n"
      "latency        p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms, max {:.2f} ms\n"
      "longest stall  {:.1f} ms\n"
      "generator CPU  {:.2f} cores, {:.0f} us a delivery\n"
      "mean step, ms ",
      load.rate, load.delivery_count, load.seconds, load.megabytes_per_second, load.p50_ms,
      load.p99_ms, load.p999_ms, load.max_ms, load.longest_stall_ms, load.generator_cpu_cores,
      load.generator_cpu_us_per_delivery);
  for (size_t step = 0; step < kStepNames.size(); ++step) {
    if (load.mean_step_ms[step] > 0) {
      text += fmt::format(" {} {:.3f}", kStepNames[step], load.mean_step_ms[step]);
    }
  }
  text += '\n';
  if (load.unsent_count > 0) {
    text += fmt::format("unsent         {} scheduled deliveries\n", load.unsent_count);
  }
  return text;
}

}  // namespace

void collect_counts(const RunState& state, Report& report) {
  const Counters& counters = state.get_counters();
  report.directory = state.options.workload.directory;
  report.uses_directory_descriptors = state.options.uses_directory_descriptors;
  report.acknowledged_count = counters.acknowledged_count;
  report.unknown_count = std::ranges::count_if(
      state.deliveries.first(state.get_started_count()), [](const Delivery& delivery) {
        return !delivery.has_flag(Delivery::kAcknowledged) &&
               !delivery.has_flag(Delivery::kRejected);
      });
  report.consumed_count = counters.consumed_count;
  report.read_count = counters.read_count;
  report.verified_count = counters.verified_count;
  for (size_t code = 0; code < counters.errors_by_errno.size(); ++code) {
    if (counters.errors_by_errno[code] > 0) {
      const char* name = ::strerrorname_np(static_cast<int>(code));
      report.errors[name != nullptr ? name : std::to_string(code)] = counters.errors_by_errno[code];
    }
  }
  for (size_t kind = 0; kind < kMismatchNames.size(); ++kind) {
    if (counters.mismatches[kind] > 0) {
      report.mismatches[kMismatchNames[kind]] = counters.mismatches[kind];
    }
  }
}

std::string format_as_text(const Report& report) {
  std::string text = fmt::format("directory      {}\n", report.directory);
  if (report.uses_directory_descriptors) {
    text += "workload       openat and renameat with directory descriptors\n";
  }
  if (report.load) {
    text += format_load(*report.load);
  }
  if (report.load && report.consumed_count > 0) {
    text += fmt::format("consumed       {} (backlog at the end of the load: {})\n",
                        report.consumed_count, report.load->consumer_backlog);
  }
  if (report.read_count > 0) {
    text += fmt::format("racing reads   {}\n", report.read_count);
  }
  if (!report.failed_mounts.empty()) {
    text += fmt::format("failed mounts  {}\n", fmt::join(report.failed_mounts, ", "));
  }
  const char* result = report.is_verification_deferred ? "NOT VERIFIED YET, use --verify" : "OK";
  return text + fmt::format(
                    "verified       {} of {} acknowledged deliveries ({} with unknown outcome)\n"
                    "errors         {}\n"
                    "mismatches     {}\n"
                    "result         {}\n",
                    report.verified_count, report.acknowledged_count, report.unknown_count,
                    format_counts(report.errors), format_counts(report.mismatches),
                    report.is_successful() ? result : "FAILED");
}

std::string format_as_json(const Report& report) {
  nlohmann::ordered_json json = {{"ok", report.is_successful()},
                                 {"directory", report.directory},
                                 {"acknowledged", report.acknowledged_count},
                                 {"verified", report.verified_count},
                                 {"verification_deferred", report.is_verification_deferred},
                                 {"unknown", report.unknown_count},
                                 {"consumed", report.consumed_count},
                                 {"reads", report.read_count},
                                 {"failed_mounts", report.failed_mounts},
                                 {"errors", report.errors},
                                 {"mismatches", report.mismatches}};
  if (report.uses_directory_descriptors) {
    json["directory_descriptors"] = true;
  }
  if (const auto& load = report.load) {
    json.update({{"seconds", load->seconds},
                 {"deliveries", load->delivery_count},
                 {"rate", load->rate},
                 {"megabytes_per_second", load->megabytes_per_second},
                 {"p50_ms", load->p50_ms},
                 {"p99_ms", load->p99_ms},
                 {"p999_ms", load->p999_ms},
                 {"delayed_percent", load->delayed_percent},
                 {"small_p99_ms", load->small_p99_ms},
                 {"max_ms", load->max_ms},
                 {"longest_stall_ms", load->longest_stall_ms},
                 {"unsent", load->unsent_count},
                 {"consumer_backlog", load->consumer_backlog},
                 {"generator_cpu_cores", load->generator_cpu_cores},
                 {"generator_cpu_us_per_delivery", load->generator_cpu_us_per_delivery}});
    for (size_t step = 0; step < kStepNames.size(); ++step) {
      json["mean_step_ms"][kStepNames[step]] = load->mean_step_ms[step];
      json["step_p50_ms"][kStepNames[step]] = load->step_p50_ms[step];
      json["step_p99_ms"][kStepNames[step]] = load->step_p99_ms[step];
    }
    for (const MountReport& mount : load->mounts) {
      json["mounts"].push_back({{"deliveries", mount.delivery_count},
                                {"finish_seconds", mount.finish_seconds},
                                {"latency_seconds", mount.latency_seconds},
                                {"call_seconds", mount.call_seconds},
                                {"cpu_seconds", mount.cpu_seconds},
                                {"run_queue_seconds", mount.run_queue_seconds}});
    }
    json["timeline_start_unix_seconds"] = load->timeline_start_unix_seconds;
    json["timeline"] = nlohmann::json::array();
    for (const Sample& sample : load->timeline) {
      json["timeline"].push_back(
          {{"deliveries", sample.delivery_count}, {"p99_ms", sample.p99_ms}});
    }
  }
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace tandemfs::bench
