#include "history/driver/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace tandemfs::history {
namespace {

constexpr int kSpawnFailureCode = 127;

[[noreturn]] void execute_command(Command command) {
  std::vector<char*> arguments;
  arguments.reserve(command.arguments.size() + 1);
  for (std::string& argument : command.arguments) {
    arguments.push_back(argument.data());
  }
  arguments.push_back(nullptr);
  const int log = ::open(command.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  // The new process group keeps a terminal's SIGINT for the driver, which stops things in order.
  if (::dup2(log, STDOUT_FILENO) >= 0 && ::dup2(log, STDERR_FILENO) >= 0 && ::setpgid(0, 0) == 0 &&
      ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 &&
      (command.network_namespace < 0 || ::setns(command.network_namespace, CLONE_NEWNET) == 0)) {
    ::execvp(arguments[0], arguments.data());
  }
  std::perror(arguments[0]);
  ::_exit(kSpawnFailureCode);
}

}  // namespace

void sleep_for(Time duration) { std::this_thread::sleep_for(std::chrono::nanoseconds(duration)); }

Process::Process(const Command& command) : command_(command), pid_(::fork()) {
  if (pid_ == 0) {
    execute_command(command);
  }
  if (pid_ < 0) {
    exit_code_ = kSpawnFailureCode;
  }
}

Process::~Process() {
  if (!exit_code_) {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }
}

void Process::send_signal(int signal_number) {
  if (!exit_code_) {
    // A node's supervisor cannot forward these, so they go to its process group.
    const bool is_for_group =
        signal_number == SIGSTOP || signal_number == SIGCONT || signal_number == SIGKILL;
    if (!is_for_group || ::kill(-pid_, signal_number) != 0) {
      ::kill(pid_, signal_number);
    }
  }
}

std::optional<int> Process::poll_exit_code() {
  int status = 0;
  if (!exit_code_ && ::waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return exit_code_;
}

Status Process::wait_for_success(Time timeout) {
  const Time deadline = get_wall_time() + timeout;
  while (!poll_exit_code() && get_wall_time() < deadline) {
    sleep_for(kMillisecond);
  }
  if (exit_code_ == 0) {
    return {};
  }
  const std::string outcome = exit_code_ ? fmt::format("exited with code {}", *exit_code_)
                                         : fmt::format("ran longer than {} s", timeout / kSecond);
  return make_error(EIO, fmt::format("`{}` {}; see {}", fmt::join(command_.arguments, " "), outcome,
                                     command_.log_path));
}

}  // namespace tandemfs::history
