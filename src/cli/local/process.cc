#include "cli/local/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <optional>

#include "base/file_descriptor.h"

namespace tandemfs {
namespace {

constexpr int kInheritedFd = 3;

std::optional<pid_t> find_live_pid(const std::filesystem::path& pid_path) {
  const FileDescriptor file(open(pid_path.c_str(), O_RDONLY | O_CLOEXEC));
  pid_t pid = 0;
  if (file && flock(file.get(), LOCK_SH | LOCK_NB) != 0 && std::ifstream(pid_path) >> pid &&
      pid > 1) {
    return pid;
  }
  return std::nullopt;
}

// SIGKILL stays in the process-wide pending set from kill(2) until the process is reaped.
bool has_pending_kill(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string token; status >> token;) {
    if (uint64_t signals = 0; token == "ShdPnd:" && status >> std::hex >> signals) {
      return (signals & (uint64_t{1} << (SIGKILL - 1))) != 0;
    }
  }
  return true;  // Reaped since the caller found it.
}

}  // namespace

ProcessState get_process_state(const std::filesystem::path& pid_path) {
  const std::optional<pid_t> pid = find_live_pid(pid_path);
  if (!pid) {
    return ProcessState::kDead;
  }
  return has_pending_kill(*pid) ? ProcessState::kExiting : ProcessState::kRunning;
}

void signal_process(const std::filesystem::path& pid_path, int signal_number) {
  if (const std::optional<pid_t> pid = find_live_pid(pid_path)) {
    kill(*pid, signal_number);
  }
}

Result<pid_t> spawn_process(std::vector<std::string> arguments,
                            const std::filesystem::path& log_path, int inherited_fd,
                            std::optional<pid_t> process_group) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (inherited_fd != -1) {
    posix_spawn_file_actions_adddup2(&actions, inherited_fd, kInheritedFd);
  }
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  if (!log_path.empty()) {
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, log_path.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0644);
  }
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, kInheritedFd + (inherited_fd != -1 ? 1 : 0));
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setpgroup(&attributes, process_group.value_or(0));
  posix_spawnattr_setflags(
      &attributes,
      static_cast<int16_t>((process_group ? POSIX_SPAWN_SETPGROUP : POSIX_SPAWN_SETSID) |
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF));

  std::vector<char*> argument_pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) {
    argument_pointers[index] = arguments[index].data();
  }
  pid_t pid = 0;
  const int error_code = posix_spawnp(&pid, argument_pointers[0], &actions, &attributes,
                                      argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_code != 0) {
    return make_system_error(error_code, "cannot start " + arguments[0]);
  }
  return pid;
}

Result<pid_t> spawn_daemon(std::vector<std::string> arguments,
                           const std::filesystem::path& log_path,
                           const std::filesystem::path& pid_path) {
  const FileDescriptor file(open(pid_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0 || ftruncate(file.get(), 0) != 0) {
    return make_system_error(errno, "cannot lock " + pid_path.string());
  }
  const pid_t pid = TRY(spawn_process(std::move(arguments), log_path, file.get()));
  if (dprintf(file.get(), "%d\n", pid) < 0) {
    const int error_code = errno;
    kill(pid, SIGKILL);
    return make_system_error(error_code, "cannot write " + pid_path.string());
  }
  return pid;
}

std::string reap_child(pid_t pid) {
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  return WIFSIGNALED(status) ? fmt::format("was killed by signal {}", WTERMSIG(status))
                             : fmt::format("exited with status {}", WEXITSTATUS(status));
}

}  // namespace tandemfs
