#include "bench/command.h"

#include <fmt/format.h>

#include "bench/benchmark.h"
#include "bench/message.h"

namespace tandemfs {
namespace {

using bench::BenchOptions;
using bench::Layout;
using bench::SizeDistribution;

template <typename Enum>
void add_enum_option(CLI::App& command, const std::string& name, Enum& value,
                     const std::map<std::string, Enum>& values, const std::string& description) {
  command
      .add_option_function<std::string>(
          name, [&value, values](const std::string& key) { value = values.at(key); }, description)
      ->check(CLI::IsMember(values));
}

void add_workload_options(CLI::App& command, bench::WorkloadOptions& workload) {
  add_enum_option(command, "--layout", workload.layout,
                  {{"hot", Layout::kHot},
                   {"spread", Layout::kSpread},
                   {"maildirs", Layout::kMaildirs},
                   {"race", Layout::kRace}},
                  "hot (default): one tmp/ and new/; spread: many mailboxes; maildirs: those at "
                  "domain/user/Maildir, with mode 0700; race: a few names");
  command.add_option("--directory", workload.directory,
                     "Directory in the mount, reusable across runs (default: a new one)");
  command.add_option("--mailboxes", workload.mailbox_count, "Mailboxes of the spread layout")
      ->check(CLI::Range(1, 10'000'000));
  command.add_option("--zipf", workload.zipf_exponent, "Zipf exponent of mailboxes; 0 is uniform")
      ->check(CLI::Range(0.0, 10.0));
  command.add_option("--names", workload.race_name_count, "Target names of the race layout")
      ->check(CLI::Range(1, 1'000'000));
  command
      .add_option("--race-percent", workload.race_percent,
                  "Percentage of deliveries that race in pairs onto one name")
      ->check(CLI::Range(0.0, 100.0));
  add_enum_option(command, "--sizes", workload.sizes,
                  {{"fixed", SizeDistribution::kFixed},
                   {"mixed", SizeDistribution::kMixed},
                   {"mail", SizeDistribution::kMail}},
                  "fixed (default): --size; mail: median 4 KiB, mean 50 KiB, up to 25 MB; "
                  "mixed: mail clipped at 64 KiB");
  command.add_option("--size", workload.fixed_size_bytes, "Fixed body size, such as 4096 or 16K")
      ->transform(CLI::AsSizeValue(false).description(""))
      ->check(CLI::Range(sizeof(bench::MessageHeader), kGibibyte));
  command.add_flag("--link", workload.deliver_by_link, "Deliver by link and unlink");
}

void add_load_options(CLI::App& command, BenchOptions& options) {
  add_enum_option(command, "--method", options.method,
                  {{"posix", bench::Method::kPosix}, {"put", bench::Method::kPut}},
                  "posix (default): create, write, fsync, close and rename; put: one call of "
                  "libtandemfs, which with --link does not replace");
  command.add_option("--threads", options.threads_per_mount, "Delivering threads for each mount")
      ->check(CLI::Range(1, 1024));
  command.add_option(
      "--mounts-per-host", options.mounts_per_host,
      "Put a different host name in the file names of each group of this many --mounts");
  auto* cpus =
      command
          .add_option("--cpus", options.cpus, "For each of --mounts, the CPU that runs its threads")
          ->delimiter(',');
  command
      .add_flag("--process-per-cpu", options.has_process_per_cpu,
                "Run the threads of all mounts with the same CPU in one process")
      ->needs(cpus);
  auto* consumers =
      command
          .add_option("--consumers", options.consumers_per_mount,
                      "Threads for each mount that list, read, verify and unlink messages")
          ->check(CLI::Range(0, 1024));
  command
      .add_flag("--consumers-rename", options.consumers_rename,
                "Consumers first rename each message into cur/")
      ->needs(consumers);
  command
      .add_option("--readers", options.readers_per_mount,
                  "Reading threads for each mount in the race layout")
      ->check(CLI::Range(0, 1024));
  command
      .add_option("--prefill", options.prefill_count, "Empty files that new/ holds at the start")
      ->check(CLI::Range(uint64_t{0}, bench::kMaxDeliveryCount));
  command
      .add_option("--rate", options.rate,
                  "Open loop at this many deliveries a second in total (default: closed loop)")
      ->check(CLI::Range(0.01, 1e8));
  auto* duration =
      command
          .add_option("--duration", options.duration_seconds, "Measured seconds, after --warmup")
          ->check(CLI::Range(0.001, 1e7));
  auto* count =
      command
          .add_option("--count", options.delivery_count, "Total deliveries, instead of --duration")
          ->check(CLI::Range(uint64_t{1}, bench::kMaxDeliveryCount))
          ->excludes(duration);
  command
      .add_option("--count-per-mount", options.mount_delivery_count,
                  "Deliveries that each mount starts after --warmup, instead of --duration")
      ->check(CLI::Range(uint64_t{1}, bench::kMaxDeliveryCount))
      ->excludes(duration, count);
  command.add_option("--warmup", options.warmup_seconds, "Seconds that are verified, not measured")
      ->check(CLI::Range(0.0, 1e7));
  command
      .add_option("--interval", options.interval_seconds, "Seconds of each element of the timeline")
      ->check(CLI::Range(0.05, 3600.0));
  command
      .add_option("--unmeasured-mounts", options.unmeasured_mounts,
                  "Those of --mounts whose deliveries are verified, not measured")
      ->delimiter(',');
  command.add_flag("--directory-descriptors", options.uses_directory_descriptors,
                   "Another workload: openat and renameat relative to open tmp/ and new/");
  command.add_flag("--no-fsync", options.skip_fsync, "Do not fsync a message before its rename");
  command.add_flag("--fsync-directory", options.fsync_directory, "Fsync new/ after each rename");
}

void add_verification_options(CLI::App& command, BenchOptions& options) {
  command.add_flag("--tolerate-mount-failure", options.tolerate_mount_failure,
                   "Stop the workers of a mount whose daemon dies, and verify through the others");
  auto* record = command.add_option("--record", options.record_path,
                                    "Write the acknowledged deliveries to this file");
  command
      .add_option("--verify", options.verify_path,
                  "Deliver nothing; verify the deliveries in this file from --record")
      ->excludes(record);
  command.add_flag("--cleanup", options.cleanup, "Unlink the messages after a successful run")
      ->excludes(record);
}

void add_group_options(CLI::App& command, bench::GroupOptions& group) {
  auto* name =
      command
          .add_option("--group", group.name,
                      "A new name that the generators of one run on several machines share")
          ->excludes("--record", "--verify", "--tolerate-mount-failure");
  auto* size = command.add_option("--group-size", group.size, "The number of generators")
                   ->check(CLI::Range(1, 4096))
                   ->needs(name);
  auto* index =
      command.add_option("--group-index", group.index, "This generator, from 0")->needs(name);
  name->needs(size, index);
}

}  // namespace

void add_bench_command(CLI::App& app, int& exit_code) {
  struct Arguments {
    BenchOptions options;
    bool use_json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  BenchOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("bench", "Run the verified delivery benchmark on any POSIX filesystem");
  command.add_option("--mounts", options.mounts, "Comma-separated mounts of one filesystem")
      ->delimiter(',')
      ->required();
  command.option_defaults()->always_capture_default();
  add_workload_options(command, options.workload);
  add_load_options(command, options);
  add_verification_options(command, options);
  add_group_options(command, options.group);
  auto* json =
      command.add_flag("--json", arguments->use_json, "Print the result as one line of JSON");
  command.add_flag("--report-mounts", options.reports_mounts, "Add each mount's times to the JSON")
      ->needs(json);
  command.add_flag_callback(
      "--quiet", [&options] { options.show_progress = false; }, "Show no progress");
  command.callback([arguments, &exit_code] {
    const Result<bench::Report> report = bench::run_benchmark(arguments->options);
    if (report) {
      fmt::print("{}", arguments->use_json ? format_as_json(*report) : format_as_text(*report));
    } else {
      fmt::print(stderr, "bench: {}\n", report.error().to_string());
    }
    exit_code = report && report->is_successful() ? 0 : 1;
  });
}

}  // namespace tandemfs
