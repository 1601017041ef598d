#include "cluster/subprocess.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/check.h"
#include "cluster/file_helpers.h"

namespace tandemfs {

Subprocess::Subprocess(const CommandLine& command)
    : output_(memfd_create("stdout", MFD_CLOEXEC)),
      error_output_(memfd_create("stderr", MFD_CLOEXEC)) {
  int pipe_ends[2];
  CHECK(pipe2(pipe_ends, O_CLOEXEC) == 0);
  const FileDescriptor child_input(pipe_ends[0]);
  input_ = FileDescriptor(pipe_ends[1]);

  std::vector<char*> arguments;
  for (const std::string& argument : command) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, child_input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_output_.get(), STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const int error =
      posix_spawnp(&process_id_, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot start " + command[0]);
  }
}

Subprocess::~Subprocess() {
  if (process_id_ != 0) {
    wait_for_exit(std::chrono::seconds(0));
  }
}

void Subprocess::send_signal(int signal_number) const {
  CHECK(process_id_ != 0);
  kill(process_id_, signal_number);
}

ProcessResult Subprocess::wait_for_exit(std::chrono::seconds timeout) {
  CHECK(process_id_ != 0);
  input_ = FileDescriptor();
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id_, 0)));
  pollfd exit_event{.fd = process.get(), .events = POLLIN};
  const auto timeout_ms = static_cast<int>(std::chrono::milliseconds(timeout).count());
  if (TEMP_FAILURE_RETRY(poll(&exit_event, 1, timeout_ms)) == 0) {
    kill(-process_id_, SIGKILL);
  }
  int status = 0;
  waitpid(std::exchange(process_id_, 0), &status, 0);
  ProcessResult result{WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status),
                       read_contents(output_), read_contents(error_output_)};
  // A sanitizer exits with code 1, which many tests expect.
  EXPECT_THAT(result.error_output, testing::Not(testing::HasSubstr("Sanitizer")));
  return result;
}

}  // namespace tandemfs
