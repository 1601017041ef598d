#include "bench/benchmark.h"

#include <fmt/format.h>

#include <numeric>
#include <random>

#include "bench/generator_group.h"
#include "bench/load.h"
#include "bench/prepare.h"
#include "bench/record_file.h"
#include "bench/verifier.h"

namespace tandemfs::bench {
namespace {

Status validate_options(const BenchOptions& options) {
  const WorkloadOptions& workload = options.workload;
  if (options.mounts.empty() || options.mounts.size() > kMaxMountCount ||
      std::ranges::count(options.mounts, "") > 0) {
    return make_error(EINVAL, fmt::format("--mounts needs 1 to {} paths", kMaxMountCount));
  }
  for (const std::string& mount : options.unmeasured_mounts) {
    if (std::ranges::count(options.mounts, mount) == 0) {
      return make_error(EINVAL,
                        fmt::format("--unmeasured-mounts has {:?}, and --mounts does not", mount));
    }
  }
  if (!options.cpus.empty() && options.cpus.size() != options.mounts.size()) {
    return make_error(EINVAL, fmt::format("--cpus has {} elements, and --mounts {}",
                                          options.cpus.size(), options.mounts.size()));
  }
  if (workload.directory.starts_with('/') ||
      ("/" + workload.directory + "/").find("/../") != std::string::npos) {
    return make_error(EINVAL, "--directory must be a relative path within the mount");
  }
  if (workload.layout == Layout::kRace &&
      (workload.deliver_by_link || options.consumers_per_mount > 0)) {
    return make_error(EINVAL, "--layout race excludes --link and --consumers");
  }
  if (workload.has_many_mailboxes() && options.prefill_count > 0) {
    return make_error(EINVAL, "--layout spread and maildirs exclude --prefill");
  }
  if (options.uses_directory_descriptors &&
      (workload.has_many_mailboxes() || workload.deliver_by_link ||
       options.method != Method::kPosix)) {
    return make_error(EINVAL,
                      "--directory-descriptors excludes --layout spread and maildirs, --link and "
                      "--method put");
  }
  const GroupOptions& group = options.group;
  if (group.index >= group.size || group.name.find('/') != std::string::npos ||
      (options.delivery_count != 0 && options.delivery_count < group.size)) {
    return make_error(EINVAL,
                      "--group must be one name, and --group-size must be above --group-index and "
                      "at most --count");
  }
  if (!group.name.empty() && (workload.layout == Layout::kRace || workload.race_percent > 0)) {
    return make_error(EINVAL, "--group excludes --layout race and --race-percent");
  }
  return {};
}

void assign_run_identity(WorkloadOptions& workload) {
  std::random_device random;
  workload.run_id = std::uniform_int_distribution<uint64_t>()(random);
  workload.start_unix_seconds = std::time(nullptr);
  if (workload.directory.empty()) {
    workload.directory = fmt::format("bench-{:016x}", workload.run_id);
  }
}

Result<Report> verify_record(const BenchOptions& options) {
  const std::unique_ptr<RunState> state = TRY(read_record(options));
  // Any mount may have crashed since the record was written.
  TRY(verify_deliveries(*state, std::vector<bool>(kMaxMountCount, true)));
  Report report;
  collect_counts(*state, report);
  return report;
}

Result<Report> deliver_and_verify(const BenchOptions& options) {
  std::optional<File> record_file;
  if (!options.record_path.empty()) {
    record_file.emplace(TRY(File::open(options.record_path, O_WRONLY | O_CREAT | O_TRUNC)));
  }
  RunState state(options);
  std::vector<size_t> mount_indexes(options.mounts.size());
  std::iota(mount_indexes.begin(), mount_indexes.end(), 0);
  TRY(prepare_directory(state, mount_indexes));
  Report report;
  report.load = TRY(run_load(state, mount_indexes));
  if (record_file) {
    TRY(write_record(state, *record_file));
  }
  std::vector<bool> was_mount_lost(kMaxMountCount);
  for (const size_t index : mount_indexes) {
    if (state.mounts[index].has_failed) {
      was_mount_lost[index] = true;
      report.failed_mounts.push_back(options.mounts[index]);
    }
  }
  const Status status = verify_deliveries(state, was_mount_lost);
  report.is_verification_deferred =
      !status && status.error().code == ENOTCONN && record_file && options.tolerate_mount_failure;
  if (!report.is_verification_deferred) {
    TRY(status);
  }
  if (options.cleanup && status && state.get_counters().failure_count == 0) {
    TRY(remove_deliveries(state, find_live_mounts(state)));
  }
  collect_counts(state, report);
  return report;
}

}  // namespace

Result<Report> run_benchmark(BenchOptions options) {
  TRY(validate_options(options));
  if (!options.verify_path.empty()) {
    return verify_record(options);
  }
  const bool has_group = !options.group.name.empty();
  if (has_group && options.workload.directory.empty()) {
    options.workload.directory = "bench-" + options.group.name;
  }
  assign_run_identity(options.workload);
  return has_group ? run_generator_group(options) : deliver_and_verify(options);
}

}  // namespace tandemfs::bench
