#include "cli/local/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "cli/local/process.h"
#include "membership/view.h"

namespace tandemfs {
namespace {
constexpr std::chrono::seconds kLockTimeout(30);
}  // namespace

std::string ProcessId::get_name() const {
  if (role == Role::kBlockServer) {
    return "block";
  }
  return (role == Role::kLockServer ? "lock-" : "node-") + std::to_string(index);
}

Result<ClusterDirectory> ClusterDirectory::open(const std::filesystem::path& path) {
  for (const char* subdirectory : {"run", "log", "mnt"}) {
    std::error_code error;
    if (std::filesystem::create_directories(path / subdirectory, error); error) {
      return make_system_error(error.value(), "cannot create " + (path / subdirectory).string());
    }
  }
  FileDescriptor lock(::open((path / "run").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (!lock || flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_system_error(errno, "cannot lock " + (path / "run").string());
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(EBUSY, "another cluster command is running in " + path.string());
    }
    std::this_thread::sleep_for(kProcessPollInterval);
  }
  return ClusterDirectory(std::filesystem::canonical(path), std::move(lock));
}

std::filesystem::path ClusterDirectory::get_pid_path(ProcessId process) const {
  const auto serving_path = get_serving_pid_path(process);
  const auto supervisor_path =
      path_ / "run" / ("supervisor-" + std::to_string(process.index) + ".pid");
  const bool has_supervisor =
      process.role == Role::kNode && (std::filesystem::exists(supervisor_path) ||
                                      get_process_state(serving_path) == ProcessState::kDead);
  return has_supervisor ? supervisor_path : serving_path;
}

std::vector<ProcessId> ClusterDirectory::list_processes() const {
  std::vector<ProcessId> processes;
  for (const auto& [role, max_count] :
       {std::pair{Role::kBlockServer, 1U}, std::pair{Role::kLockServer, kMaxLockServerCount},
        std::pair{Role::kNode, kMaxNodeCount}}) {
    for (uint32_t index = 0; index < max_count; ++index) {
      if (std::filesystem::exists(get_pid_path({role, index}))) {
        processes.push_back({role, index});
      }
    }
  }
  return processes;
}

}  // namespace tandemfs
