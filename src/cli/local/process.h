#pragma once

// Background processes that are identified by a pid file. Each inherits an flock on its file,
// which the kernel releases when the process exits. A zombie, or an unrelated process that has
// reused the pid, therefore counts as dead and is never signalled.

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace tandemfs {

enum class ProcessState {
  kDead,
  kExiting,  // Killed, but may still hold its port, image or mount.
  kRunning,  // Or stopped by SIGSTOP.
};

ProcessState get_process_state(const std::filesystem::path& pid_path);

// Does nothing if the process is dead.
void signal_process(const std::filesystem::path& pid_path, int signal_number);

// Starts `arguments`, whose first element is searched in PATH, in a new session. Its output is
// appended to `log_path`, or to this process's standard error if that is empty. It inherits no
// other descriptor except `inherited_fd`, if that is not -1. With `process_group`, it joins that
// group of the caller's session instead, or leads a new one if the value is 0.
Result<pid_t> spawn_process(std::vector<std::string> arguments,
                            const std::filesystem::path& log_path, int inherited_fd = -1,
                            std::optional<pid_t> process_group = {});

// Like spawn_process, and writes and locks `pid_path`.
Result<pid_t> spawn_daemon(std::vector<std::string> arguments,
                           const std::filesystem::path& log_path,
                           const std::filesystem::path& pid_path);

// Waits for the child `pid`, and returns text such as "exited with status 1".
std::string reap_child(pid_t pid);

}  // namespace tandemfs
