#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "bench/posix.h"
#include "history/checker/checker.h"
#include "history/driver/driver.h"
#include "history/driver/fault_plan.h"
#include "history/recorder/workload.h"

namespace tandemfs::history {
namespace {

constexpr int kViolationExitCode = 1;
constexpr int kErrorExitCode = 2;
// CTest reports this code as a skipped test.
constexpr int kUnprivilegedExitCode = 77;

void add_time_option(CLI::App& command, const std::string& name, Time& time,
                     const std::string& description) {
  command
      .add_option_function<double>(
          name, [&time](double seconds) { time = convert_from_seconds(seconds); }, description)
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", convert_to_seconds(time)))
      ->check(CLI::Range(0.0, 1e6));
}

void add_workload_options(CLI::App& command, RecorderOptions& options) {
  command.add_option("--threads", options.thread_count, "Threads of each recorder")
      ->check(CLI::Range(1, 64));
  command
      .add_option("--writers", options.writer_count,
                  "Recorders that change shared names; the others observe them")
      ->default_str("all")
      ->check(CLI::PositiveNumber);
  command.add_option("--watchers", options.watcher_count, "Cached names that each recorder polls")
      ->check(CLI::Range(0, 64));
  command
      .add_option("--job-readers", options.job_reader_count,
                  "Threads of each recorder that resolve old names and .. of moving directories")
      ->check(CLI::Range(0, 64));
  command.add_option("--groups", options.group_count, "Groups of names that all recorders use")
      ->check(CLI::Range(kHotGroupCount, uint64_t{1'000'000}));
  command
      .add_option("--padding", options.padding_count, "Unchanging files in the listed directory")
      ->check(CLI::Range(0, 10'000'000));
  command.add_option("--rate", options.steps_per_second, "Most steps a second of each recorder")
      ->check(CLI::Range(1.0, 1e9));
  command.add_option("--seed", options.seed, "Seed of the workload and the faults");
}

void add_recorder_options(CLI::App& command, RecorderOptions& options) {
  command.add_option("--mount", options.mount, "The mount to use")->required();
  command.add_option("--log", options.log_path, "The log to create or append to")->required();
  command.add_option("--id", options.id, "This recorder's id, equal to its node's")->required();
  command.add_option("--count", options.count, "The number of recorders")->required();
  command.add_option("--mount-timeout", options.mount_timeout_seconds,
                     "Seconds to wait for the mount and for recorder 0");
  add_workload_options(command, options);
}

void add_check_options(CLI::App& command, CheckOptions& options) {
  add_time_option(command, "--max-stall", options.max_stall,
                  "Limit on a survivor's stall in an isolated fault; 0 only reports stalls");
  command.add_flag("--permit-lost-buffers", options.permits_lost_buffers,
                   "The nodes have buffered_writes, so that a fault may fail a new file");
}

void add_driver_options(CLI::App& command, DriverOptions& options) {
  options.program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("tandemfs");
  command.add_option("--program", options.program, "The tandemfs program")
      ->check(CLI::ExistingFile);
  command
      .add_option("--directory", options.directory,
                  "New directory for the image and the logs (default: temporary, kept on failure)")
      ->check(CLI::NonexistentPath);
  command.add_option("--nodes", options.node_count, "Nodes")->check(CLI::Range(2, 250));
  command.add_option("--mounts-per-node", options.mount_count, "A recorder uses the first")
      ->check(CLI::Range(1, 16));
  command.add_option("--lock-servers", options.lock_server_count, "Lock servers")
      ->check(CLI::Range(2, 16));
  command.add_flag("--standby", options.has_standby,
                   "Run a standby block server; faults hit the current owner");
  command.add_option("--lease", options.lease_seconds, "Lease in seconds")
      ->check(CLI::Range(0.1, 600.0));
  command.add_option("--flush-latency", options.flush_latency, "Passed to the block server");
  command.add_option("--setting", options.settings, "A further line of the configuration file");
  command
      .add_option("--initial-image", options.initial_image,
                  "A cleanly stopped volume to copy, instead of mkfs")
      ->check(CLI::ExistingFile);
  command.add_option("--size", options.volume_size, "Of the image");
  command.add_option("--journal-size", options.journal_size, "Passed to mkfs");
  command.add_option("--prefill", options.prefill_count, "Other entries in the delivery directory");
  command.add_flag("--delivery-load", options.has_delivery_load,
                   "Also run the benchmark's closed loop on all mounts, and verify it");
  command.add_option("--faults", options.fault_count, "Faults to inject");
  command.add_option("--concurrent-faults", options.max_concurrent_faults, "Most faults at once")
      ->check(CLI::Range(1, 16));
  command
      .add_option("--fault-types", options.fault_types,
                  "Comma-separated (default: the twelve basic ones)")
      ->delimiter(',')
      ->check(CLI::IsMember(get_fault_type_names()));
  command
      .add_option("--require-counters", options.required_counters,
                  "Comma-separated counters of the nodes that must rise")
      ->delimiter(',');
  command.add_option("--recovery-timeout", options.recovery_timeout_seconds,
                     "Seconds after a fault within which every node must deliver again");
  add_workload_options(command, options.recorder);
  add_check_options(command, options.check);
}

int report_status(const Status& status) {
  if (!status) {
    fmt::print(stderr, "error: {}\n", status.error().to_string());
  }
  return status ? 0 : kErrorExitCode;
}

int report_verdict(const Result<Verdict>& verdict) {
  if (!verdict) {
    return report_status(tl::unexpected(verdict.error()));
  }
  fmt::print("{}", format_verdict(*verdict));
  return verdict->violations.empty() ? 0 : kViolationExitCode;
}

int run_driver(DriverOptions options) {
  if (::geteuid() != 0) {
    fmt::print(stderr, "error: network namespaces and nftables need root\n");
    return kUnprivilegedExitCode;
  }
  const bool is_temporary = options.directory.empty();
  if (is_temporary) {
    std::string path = std::filesystem::temp_directory_path() / "tandemfs-history.XXXXXX";
    if (::mkdtemp(path.data()) == nullptr) {
      return report_status(bench::check_call(-1, "mkdtemp", path));
    }
    options.directory = path;
  }
  options.directory = std::filesystem::absolute(options.directory);
  const int exit_code = report_verdict(run_fault_test(options));
  if (is_temporary && exit_code == 0) {
    std::filesystem::remove_all(options.directory);
  } else {
    fmt::print("the history and the logs are in {}\n", options.directory.string());
  }
  return exit_code;
}

int print_operations(const Result<History>& history) {
  return report_status(history.map([](const History& merged) {
    for (const Operation& operation : merged.get_operations()) {
      fmt::print("{}\n", describe_operation(operation));
    }
  }));
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Records operations on mounts under faults, and checks them against the promises");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();

  RecorderOptions recorder_options;
  CLI::App& record = *app.add_subcommand("record", "Run the workload on one mount");
  add_recorder_options(record, recorder_options);
  record
      .add_option("--duration", recorder_options.duration_seconds, "Seconds; SIGTERM ends it too")
      ->check(CLI::Range(0.0, 1e9));
  CLI::App& audit = *app.add_subcommand("audit", "Log the final state, after all recorders ended");
  add_recorder_options(audit, recorder_options);
  audit.add_option("LOG", recorder_options.audited_log_paths,
                   "Other logs whose deliveries are to be read");

  double reclamation_timeout_seconds = 60;
  CLI::App& space = *app.add_subcommand("space", "Wait until every inode without a name is free");
  space.add_option("--mount", recorder_options.mount, "The mount to use")->required();
  space.add_option("--timeout", reclamation_timeout_seconds, "Seconds to wait");

  CheckOptions check_options;
  std::vector<std::string> log_paths;
  std::string fault_path;
  CLI::App& check = *app.add_subcommand("check", "Check the merged logs of all recorders");
  check.add_option("LOG", log_paths, "One log of each recorder")->required();
  check.add_option("--faults", fault_path, "The fault file (default: infer faults from stalls)");
  add_time_option(check, "--clock-error", check_options.clock_error,
                  "Largest error of any machine's wall clock");
  add_time_option(check, "--lease", check_options.fence_delay, "The cluster's lease");
  add_check_options(check, check_options);
  CLI::App& print = *app.add_subcommand("print", "Print the merged logs of all recorders");
  print.add_option("LOG", log_paths, "One log of each recorder")->required();

  CLI::App& fences = *app.add_subcommand(
      "fences", "Convert lock servers' logs on standard input to lines of a fault file");

  DriverOptions driver_options;
  add_driver_options(*app.add_subcommand("run", "Record, inject faults and check on this machine"),
                     driver_options);

  CLI11_PARSE(app, argument_count, arguments);
  if (recorder_options.id >= recorder_options.count) {
    return report_status(make_error(EINVAL, "--id must be below --count"));
  }
  if (record || audit) {
    return report_status(record ? run_recorder(recorder_options) : run_audit(recorder_options));
  }
  if (space) {
    return report_status(wait_for_reclamation(recorder_options.mount, reclamation_timeout_seconds));
  }
  if (fences) {
    for (const Fault& fence : parse_fences(std::cin)) {
      fmt::print("{}", format_fault_line(fence));
    }
    return 0;
  }
  if (check || print) {
    const Result<History> history = load_history(log_paths, fault_path, check_options);
    return check ? report_verdict(history.map(check_history)) : print_operations(history);
  }
  return run_driver(driver_options);
}

}  // namespace
}  // namespace tandemfs::history

int main(int argument_count, char** arguments) {
  try {
    return tandemfs::history::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return tandemfs::history::kErrorExitCode;
  }
}
