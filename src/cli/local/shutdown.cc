#include "cli/local/shutdown.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/local/cluster.h"
#include "cli/local/mounts.h"
#include "cli/local/process.h"
#include "fuse/mount/mount.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// The block server syncs its image before it exits.
constexpr Duration kServerStopTimeout = 20s;
constexpr Duration kKillTimeout = 20s;

// Returns the processes that are still alive after `timeout`.
std::vector<ProcessId> signal_and_wait(const ClusterDirectory& directory,
                                       std::vector<ProcessId> processes, int signal_number,
                                       Duration timeout) {
  for (const ProcessId process : processes) {
    signal_process(directory.get_pid_path(process), signal_number);
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!processes.empty() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kProcessPollInterval);
    std::erase_if(processes, [&](ProcessId process) {
      return get_process_state(directory.get_pid_path(process)) == ProcessState::kDead;
    });
  }
  return processes;
}

bool has_running_process(const ClusterDirectory& directory, Role role) {
  return std::ranges::any_of(directory.list_processes(), [&](ProcessId process) {
    return process.role == role &&
           get_process_state(directory.get_pid_path(process)) == ProcessState::kRunning;
  });
}

Duration get_stop_timeout(const ClusterDirectory& directory, Role role) {
  if (role != Role::kNode) {
    return kServerStopTimeout;
  }
  const bool can_leave_cluster = has_running_process(directory, Role::kBlockServer) &&
                                 has_running_process(directory, Role::kLockServer);
  return can_leave_cluster ? FuseOptions().unmount_timeout + 2s : 200ms;
}

}  // namespace

Status stop_processes(const ClusterDirectory& directory, const std::vector<ProcessId>& processes) {
  for (const ProcessId process : processes) {
    signal_process(directory.get_pid_path(process), SIGCONT);
  }
  Status status;
  for (const Role role : {Role::kNode, Role::kLockServer, Role::kBlockServer}) {
    std::vector<ProcessId> remaining = processes;
    std::erase_if(remaining, [role](ProcessId process) { return process.role != role; });
    remaining = signal_and_wait(directory, remaining, SIGTERM, get_stop_timeout(directory, role));
    for (const ProcessId process : signal_and_wait(directory, remaining, SIGKILL, kKillTimeout)) {
      status = make_error(EBUSY, fmt::format("{} did not exit after SIGKILL", process.get_name()));
    }
  }
  TRY(detach_stale_mounts(directory));
  TRY(status);
  for (const ProcessId process : processes) {
    std::filesystem::remove(directory.get_pid_path(process));
    std::filesystem::remove(directory.get_serving_pid_path(process));
  }
  return {};
}

Status stop_local_cluster(const std::string& path) {
  if (!std::filesystem::exists(std::filesystem::path(path) / "run")) {
    return make_error(ENOENT, path + " holds no cluster: it has no run directory");
  }
  const ClusterDirectory directory = TRY(ClusterDirectory::open(path));
  return stop_processes(directory, directory.list_processes());
}

}  // namespace tandemfs
