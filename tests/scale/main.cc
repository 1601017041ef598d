// Populates an empty volume through the FileSystem interface, from several node processes that stay
// mounted throughout, and measures operations and memory at each step. bench/scale runs it.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/check.h"
#include "cli/commands.h"
#include "journal/batch_io.h"
#include "net/event_loop.h"
#include "scale/probe.h"

namespace tandemfs::scale {
namespace {

constexpr std::chrono::milliseconds kPollInterval(20);

struct Options {
  SettingSources sources;
  std::vector<uint64_t> file_counts;
  std::vector<pid_t> lock_server_pids;
  pid_t block_server_pid = 0;
  uint32_t node_count = 4;
  uint32_t step_timeout_seconds = UINT32_MAX;
  ProbeOptions probe{.operation_count = 20'000, .concurrency = 64};
};

// In memory that all processes share.
struct Progress {
  std::atomic<uint64_t> target_batch_count;
  std::atomic<uint64_t> started_batch_count;
  std::atomic<uint64_t> finished_batch_count;
  std::atomic<bool> is_finished;
  std::array<std::atomic<uint64_t>, kCostCounterNames.size()> costs;
};

Task<Status> run_node(Network& network, MountOptions options, size_t concurrency,
                      Progress& progress) {
  const auto file_system = CO_TRY(co_await FileSystem::mount(network, std::move(options)));
  const Directories directories = CO_TRY(co_await open_directories(*file_system));
  Costs reported_costs = get_process_costs();
  const auto run_worker = [&](size_t) -> Task<Status> {
    while (!progress.is_finished) {
      uint64_t batch = progress.started_batch_count;
      if (batch >= progress.target_batch_count) {
        co_await sleep_for(kPollInterval);
      } else if (progress.started_batch_count.compare_exchange_strong(batch, batch + 1)) {
        const Status status = co_await create_batch(*file_system, directories, batch);
        if (!status) {
          progress.is_finished = true;
          co_return status;
        }
        const Costs costs = get_process_costs();
        for (size_t index = 0; index < costs.size(); ++index) {
          progress.costs[index] +=
              costs[index] - std::exchange(reported_costs[index], costs[index]);
        }
        ++progress.finished_batch_count;
      }
    }
    co_return Status();
  };
  const Status status = co_await run_concurrently(concurrency, concurrency, run_worker);
  co_await file_system->unmount();
  co_return status;
}

// The highest peak of resident memory among `pids`.
uint64_t read_peak_mebibytes(const std::vector<pid_t>& pids) {
  uint64_t peak_kibibytes = 0;
  for (const pid_t pid : pids) {
    std::ifstream status(fmt::format("/proc/{}/status", pid));
    for (std::string word; status >> word;) {
      if (uint64_t kibibytes = 0; word == "VmHWM:" && status >> kibibytes) {
        peak_kibibytes = std::max(peak_kibibytes, kibibytes);
      }
    }
  }
  return peak_kibibytes / kKibibyte;
}

void print_measurement(uint64_t file_count, const Measurement& measurement) {
  const auto count = static_cast<double>(measurement.operation_count);
  fmt::print("{:>10} {:<15} {:>8.0f}", file_count, measurement.name,
             count / std::chrono::duration<double>(measurement.duration).count());
  for (const uint64_t cost : measurement.costs) {
    fmt::print(" {:>8.3f}", static_cast<double>(cost) / count);
  }
  fmt::print("\n");
}

Task<Result<Measurement>> populate_volume(Progress& progress, uint64_t batch_count,
                                          Duration timeout, const std::vector<pid_t>& node_pids) {
  const uint64_t first_batch = progress.finished_batch_count;
  const Instant start_time = get_time();
  progress.target_batch_count = batch_count;
  while (progress.finished_batch_count <
         std::max<uint64_t>(progress.target_batch_count, progress.started_batch_count)) {
    if (get_time() - start_time > timeout) {
      progress.target_batch_count = 0;
    }
    for (const pid_t pid : node_pids) {
      if (waitpid(pid, nullptr, WNOHANG) != 0) {
        co_return make_error(EIO, fmt::format("node process {} has exited", pid));
      }
    }
    co_await sleep_for(kPollInterval);
  }
  Measurement measurement{"populate",
                          (progress.finished_batch_count - first_batch) * kFilesPerBatch,
                          get_time() - start_time};
  std::ranges::transform(progress.costs, measurement.costs.begin(),
                         [](std::atomic<uint64_t>& cost) { return cost.exchange(0); });
  co_return measurement;
}

Task<Status> run_steps(Network& network, MountOptions mount_options, Options options,
                       Progress& progress, std::vector<pid_t> node_pids) {
  fmt::print("files, operation, rate/s, and for each operation: {}\n",
             fmt::join(kCostCounterNames, ", "));
  for (uint64_t file_count : options.file_counts) {
    const uint64_t batch_count = divide_rounding_up(file_count, kFilesPerBatch);
    if (batch_count <= progress.finished_batch_count) {
      co_return make_error(
          EINVAL, fmt::format("--files {} adds no batch of {} files", file_count, kFilesPerBatch));
    }
    const Measurement population = CO_TRY(co_await populate_volume(
        progress, batch_count, std::chrono::seconds(options.step_timeout_seconds), node_pids));
    options.probe.batch_count = progress.finished_batch_count;
    file_count = options.probe.batch_count * kFilesPerBatch;
    print_measurement(file_count, population);
    const auto measurements = CO_TRY(co_await run_probes(network, mount_options, options.probe));
    for (const Measurement& measurement : measurements) {
      print_measurement(file_count, measurement);
    }
    fmt::print("{:>10} peak MiB: node {}, lock server {}, block server {}\n", file_count,
               read_peak_mebibytes(node_pids), read_peak_mebibytes(options.lock_server_pids),
               read_peak_mebibytes({options.block_server_pid}));
    std::fflush(stdout);
  }
  co_return Status();
}

Status run_benchmark(const Options& options) {
  const Settings settings = TRY(load_settings(options.sources));
  const ClusterKey key = TRY(load_cluster_key(settings));
  void* memory =
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  Progress& progress = *new (memory) Progress();
  // Node 0 is left to `cluster up`, which starts the servers.
  MountOptions mount_options{
      .cluster = settings.cluster, .node_id = 1, .optimizations = settings.optimizations};
  std::vector<pid_t> node_pids;
  for (; mount_options.node_id <= options.node_count; ++mount_options.node_id) {
    const pid_t pid = fork();
    CHECK(pid >= 0);
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      EventLoop loop(key);
      _exit(report_status(
          loop.run(run_node(loop, mount_options, options.probe.concurrency, progress))));
    }
    node_pids.push_back(pid);
  }
  EventLoop loop(key);
  TRY(loop.run(run_steps(loop, mount_options, options, progress, node_pids)));
  progress.is_finished = true;
  for (const pid_t pid : node_pids) {
    if (int status = 0; waitpid(pid, &status, 0) != pid || status != 0) {
      return make_error(EIO, fmt::format("node process {} has failed", pid));
    }
  }
  return {};
}

}  // namespace
}  // namespace tandemfs::scale

int main(int argc, char** argv) try {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::warn);
  tandemfs::scale::Options options;
  CLI::App app("Populate an empty volume, and measure operations and memory at each step");
  tandemfs::add_cluster_options(app, options.sources);
  app.add_option("--files", options.file_counts, "Ascending file counts; a tenth is in /hot/new")
      ->delimiter(',')
      ->required();
  app.add_option("--nodes", options.node_count, "Populating nodes")->check(CLI::Range(1, 254));
  app.add_option("--step-timeout", options.step_timeout_seconds,
                 "Seconds after which a step adds no more files")
      ->check(CLI::PositiveNumber);
  app.add_option("--operations", options.probe.operation_count, "Operations of a measurement")
      ->check(CLI::PositiveNumber);
  app.add_option("--concurrency", options.probe.concurrency, "Operations in flight on a node")
      ->check(CLI::PositiveNumber);
  app.add_option("--lock-server-pids", options.lock_server_pids, "Processes to report memory of")
      ->delimiter(',');
  app.add_option("--block-server-pid", options.block_server_pid, "Process to report memory of");
  CLI11_PARSE(app, argc, argv);
  return tandemfs::report_status(tandemfs::scale::run_benchmark(options));
} catch (const std::exception& exception) {
  std::fprintf(stderr, "scale_benchmark: %s\n", exception.what());
  return tandemfs::kFailureExitCode;
}
