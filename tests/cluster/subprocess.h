#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace tandemfs {

using CommandLine = std::vector<std::string>;

struct ProcessResult {
  int exit_code = 0;  // 128 plus the signal number for a process that a signal ended.
  std::string output;
  std::string error_output;
};

// A child process in its own session, with captured output. Destruction kills it.
class Subprocess {
 public:
  explicit Subprocess(const CommandLine& command);
  Subprocess(const Subprocess&) = delete;
  Subprocess& operator=(const Subprocess&) = delete;
  ~Subprocess();

  // Closes the child's standard input and waits for its exit. Kills it after `timeout`.
  ProcessResult wait_for_exit(std::chrono::seconds timeout = std::chrono::seconds(600));
  void send_signal(int signal_number) const;

 private:
  FileDescriptor input_;
  FileDescriptor output_;
  FileDescriptor error_output_;
  pid_t process_id_ = 0;
};

inline ProcessResult run_command(const CommandLine& command) {
  return Subprocess(command).wait_for_exit();
}

}  // namespace tandemfs
