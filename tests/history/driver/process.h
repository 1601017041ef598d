#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "history/record.h"

namespace tandemfs::history {

struct Command {
  std::vector<std::string> arguments;
  // Standard output and error are appended to this file.
  std::string log_path;
  // A descriptor of the network namespace to run in, or -1 for the caller's.
  int network_namespace = -1;
};

// A child process. It is killed when this object is destroyed or the parent dies.
class Process {
 public:
  explicit Process(const Command& command);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t get_id() const { return pid_; }
  void send_signal(int signal_number);
  // Returns the exit code, or 128 plus the fatal signal, once the process has ended.
  std::optional<int> poll_exit_code();
  // Fails unless the process exits with code 0 within `timeout`.
  Status wait_for_success(Time timeout);

 private:
  const Command command_;
  pid_t pid_;
  std::optional<int> exit_code_;
};

inline Status run_command(const Command& command, Time timeout = 60 * kSecond) {
  return Process(command).wait_for_success(timeout);
}

void sleep_for(Time duration);

}  // namespace tandemfs::history
