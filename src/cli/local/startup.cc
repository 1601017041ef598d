#include <spdlog/spdlog.h>

#include <deque>
#include <fstream>

#include "block/block_client.h"
#include "cli/daemon.h"
#include "cli/local/cpu_placement.h"
#include "cli/local/mounts.h"
#include "cli/local/preparation.h"
#include "cli/local/process.h"
#include "cli/local/shutdown.h"
#include "cli/units.h"
#include "fuse/process/node_privileges.h"
#include "journal/superblock_io.h"
#include "lock/status.h"
#include "membership/view_record.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeTimeout = 1s;
// Short, because a lock server may be paused on purpose.
constexpr Duration kRefusalQueryTimeout = 200ms;
// For each role. Nodes may also have to wait for leases to expire.
constexpr Duration kStartTimeout = 60s;
constexpr Duration kAdmissionTimeout = 3s;
constexpr size_t kQuotedLineCount = 5;

void log_cleanup_failure(const Status& status) {
  if (!status) {
    spdlog::error("cleanup failed: {}", status.error().to_string());
  }
}

class ClusterStarter {
 public:
  ClusterStarter(Network& network, const ClusterDirectory& directory, const Settings& settings)
      : network_(network), directory_(directory), settings_(settings) {}

  Task<Status> start_all_processes() {
    CO_TRY(co_await start_role(Role::kBlockServer, 1));
    if (const auto lease = co_await run_with_timeout(read_recorded_lease(), kProbeTimeout)) {
      max_lease_ = std::max(max_lease_, lease->value_or(Duration::zero()));
    }
    CO_TRY(co_await start_role(Role::kLockServer, settings_.cluster.lock_servers.size()));
    // Not an error after the timeout, since the block server may be paused on purpose.
    co_await run_with_timeout(wait_for_lock_server_admissions(), kAdmissionTimeout);
    co_return co_await start_role(Role::kNode, settings_.node_count);
  }

  std::vector<ProcessId> list_started_processes() const {
    std::vector<ProcessId> processes;
    processes.reserve(children_.size());
    for (const auto& [process, child] : children_) {
      processes.push_back(process);
    }
    return processes;
  }

 private:
  struct Child {
    pid_t pid = 0;
    std::streamoff log_offset = 0;
  };

  ProcessState get_state(ProcessId process) const {
    return get_process_state(directory_.get_pid_path(process));
  }

  // Polls, so that a process which is still exiting is restarted once it is dead.
  Task<Status> start_role(Role role, uint32_t count) {
    const Duration timeout = kStartTimeout + 3 * max_lease_;
    const Instant deadline = get_time() + timeout;
    for (Instant query_time = get_time() + kProbeTimeout;;) {
      CO_TRY(require_live_children());
      CO_TRY(spawn_dead_processes(role, count));
      const std::optional<ProcessId> pending = co_await find_unready_process(role, count);
      if (!pending) {
        co_return Status();
      }
      if (role == Role::kNode && get_time() >= query_time) {
        CO_TRY(co_await require_accepted_image());
        query_time = get_time() + kProbeTimeout;
      }
      if (get_time() > deadline) {
        co_return make_process_error(*pending, "was not ready after " + format_duration(timeout));
      }
      co_await sleep_for(kProcessPollInterval);
    }
  }

  // Of the volume's previous cluster. Its end precedes the first admission.
  Task<Result<Duration>> read_recorded_lease() {
    const auto device = CO_TRY(co_await BlockClient::connect_to_owner(
        network_, settings_.cluster.list_block_servers(), kProbeTimeout));
    const uint64_t volume_id = CO_TRY(co_await read_superblock(*device)).volume_id;
    const Bytes block = CO_TRY(co_await device->read(kViewRecordOffset, kBlockBytes));
    co_return Duration(
        decode_view_record(block, volume_id).value_or(ViewRecord()).settings.lease_ns);
  }

  Task<Status> require_accepted_image() {
    for (const auto& status :
         co_await query_all_lock_servers(network_, settings_.cluster, kRefusalQueryTimeout)) {
      if (status && status->mark_problem && status->mark_problem->is_image_refused) {
        co_return make_error(ESTALE, status->mark_problem->message);
      }
    }
    co_return Status();
  }

  // A lock server that joins later rebuilds its shards, and so waits for a node that is paused
  // then.
  Task<> wait_for_lock_server_admissions() {
    const std::vector<Endpoint>& endpoints = settings_.cluster.lock_servers;
    for (uint32_t id = 0; id < endpoints.size(); ++id) {
      while (children_.contains({Role::kLockServer, id})) {
        const auto status = co_await query_lock_server(network_, endpoints[id]);
        if (!status || status->mark_problem ||
            status->view.lock_server_instances[id] == status->instance) {
          break;
        }
        co_await sleep_for(kProcessPollInterval);
      }
    }
  }

  Status require_live_children() const {
    for (const auto& [process, child] : children_) {
      if (get_state(process) == ProcessState::kDead) {
        return make_process_error(process, reap_child(child.pid));
      }
    }
    return {};
  }

  Status spawn_dead_processes(Role role, uint32_t count) {
    std::vector<ProcessId> dead_processes;
    for (ProcessId process{role}; process.index < count; ++process.index) {
      if (!children_.contains(process) && get_state(process) == ProcessState::kDead) {
        dead_processes.push_back(process);
      }
    }
    if (role == Role::kNode && !dead_processes.empty()) {
      TRY(detach_stale_mounts(directory_));
    }
    for (const ProcessId process : dead_processes) {
      for (uint32_t index = 0; role == Role::kNode && index < settings_.mounts_per_node; ++index) {
        std::error_code ignored;  // The node reports an unusable mount point.
        std::filesystem::create_directory(directory_.get_mount_point(process.index, index),
                                          ignored);
      }
      const std::filesystem::path log_path = directory_.get_log_path(process);
      const std::streamoff log_offset =
          std::ofstream(log_path, std::ios::app | std::ios::ate).tellp();
      std::optional<ScopedCpuPlacement> placement;
      if (!settings_.optimizations.disables_cpu_placement) {
        placement.emplace(process, settings_.node_count);
      }
      const pid_t pid =
          TRY(spawn_daemon(get_arguments(process), log_path, directory_.get_pid_path(process)));
      children_[process] = {pid, log_offset};
    }
    return {};
  }

  std::vector<std::string> get_arguments(ProcessId process) const {
    const std::string program = std::filesystem::read_symlink("/proc/self/exe");
    const std::string config = directory_.get_config_path();
    const std::string id = std::to_string(process.index);
    if (process.role == Role::kBlockServer) {
      return {program, "block-server", "--config", config, directory_.get_image_path()};
    }
    if (process.role == Role::kLockServer) {
      return {program, "lock-server", "--config", config, "--id", id};
    }
    std::vector<std::string> arguments = {
        program, "mount", "--config",   config,
        "--id",  id,      "--pid-file", directory_.get_serving_pid_path(process)};
    for (uint32_t index = 0; index < settings_.mounts_per_node; ++index) {
      arguments.push_back(directory_.get_mount_point(process.index, index));
    }
    return arguments;
  }

  // A server that was already running is not probed, since it may be paused on purpose.
  Task<std::optional<ProcessId>> find_unready_process(Role role, uint32_t count) {
    const auto mounts = list_mounts(directory_);
    for (ProcessId process{role}; process.index < count; ++process.index) {
      bool is_ready = get_state(process) == ProcessState::kRunning;
      if (is_ready && role == Role::kNode) {
        is_ready = mounts.count(process.index) >= settings_.mounts_per_node;
      } else if (is_ready && children_.contains(process)) {
        is_ready =
            (co_await run_with_timeout(probe_server(process), kProbeTimeout)).value_or(false);
      }
      if (!is_ready) {
        co_return process;
      }
    }
    co_return std::nullopt;
  }

  Task<bool> probe_server(ProcessId process) {
    const ClusterConfig& config = settings_.cluster;
    if (process.role == Role::kBlockServer) {
      co_return (co_await BlockClient::connect(network_, config.block_server, kProbeTimeout))
          .has_value();
    }
    co_return (co_await query_lock_server(network_, config.lock_servers[process.index]))
        .has_value();
  }

  // Quotes the last warnings and errors that the process has logged since it was started.
  tl::unexpected<Error> make_process_error(ProcessId process, const std::string& outcome) const {
    const std::filesystem::path log_path = directory_.get_log_path(process);
    std::ifstream log(log_path);
    if (const auto child = children_.find(process); child != children_.end()) {
      log.seekg(child->second.log_offset);
    }
    std::deque<std::string> lines;
    for (std::string line; std::getline(log, line);) {
      if (line.find("[info]") == std::string::npos) {
        lines.push_back("\n  " + line);
      }
      if (lines.size() > kQuotedLineCount) {
        lines.pop_front();
      }
    }
    return make_error(EIO, fmt::format("{} {}; its log is {}{}", process.get_name(), outcome,
                                       log_path.string(), fmt::join(lines, "")));
  }

  Network& network_;
  const ClusterDirectory& directory_;
  const Settings& settings_;
  Duration max_lease_ = settings_.cluster.lease;
  std::map<ProcessId, Child> children_;
};

}  // namespace

Status start_local_cluster(const ClusterUpOptions& options) {
  TRY(load_settings(options.sources));  // Rejects an invalid flag before anything is created.
  TRY(check_node_privileges());
  const ClusterDirectory directory = TRY(ClusterDirectory::open(options.directory));
  const Settings settings = TRY(prepare_cluster(directory, options));
  const ClusterKey key = TRY(load_cluster_key(settings));
  const Result<Settings> previous = load_settings({.config_file = directory.get_config_path()});
  TRY(save_cluster_settings(directory, settings));

  EventLoop loop(key);
  ClusterStarter starter(loop, directory, settings);
  Status status = run_until_termination_signal(loop, starter.start_all_processes())
                      .value_or(make_error(EINTR, "interrupted"));
  if (!status) {
    log_cleanup_failure(stop_processes(directory, starter.list_started_processes()));
    if (previous) {
      log_cleanup_failure(save_cluster_settings(directory, *previous));
    }
    return status;
  }
  fmt::print(
      "{} nodes are mounted at {}\n", settings.node_count,
      (directory.get_path() / "mnt" / fmt::format("{{0..{}}}", settings.node_count - 1)).string());
  return {};
}

}  // namespace tandemfs
