#include "cli/power_fence_command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>

#include "base/detached_thread.h"
#include "base/file_descriptor.h"
#include "cli/local/process.h"

namespace tandemfs {
namespace {

// Blocks until the command has exited. Kills `process_group` once the peer of `socket` is closed.
Status run_until_cancelled(const std::vector<std::string>& command, pid_t process_group, int socket,
                           int watchdog_pipe) {
  if (access(command[0].c_str(), X_OK) != 0) {
    return make_system_error(errno, "cannot start " + command[0]);
  }
  // The shell would interpret any other file, and succeed for an empty one.
  std::string magic(4, '\0');
  if (std::ifstream file(command[0]); file.is_open()) {
    file.read(magic.data(), std::ssize(magic));
    if (!magic.starts_with("#!") && magic != "\177ELF") {
      return make_system_error(ENOEXEC, "cannot start " + command[0]);
    }
  }
  // The child has the pipe open until it has written its id, so the watchdog cannot miss that.
  std::vector<std::string> arguments = {"/bin/sh", "-c", R"(echo $$ >&3 && exec "$0" "$@" 3>&-)"};
  arguments.insert(arguments.end(), command.begin(), command.end());
  const pid_t pid = TRY(spawn_process(arguments, /*log_path=*/{}, watchdog_pipe, process_group));
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  std::array<pollfd, 2> events{{{process.get(), POLLIN, 0}, {socket, POLLIN, 0}}};
  TEMP_FAILURE_RETRY(poll(events.data(), events.size(), -1));
  if (events[0].revents == 0) {
    // The command may have started a group of its own, as timeout(1) does.
    kill(-process_group, SIGKILL);
    kill(-pid, SIGKILL);
  }
  siginfo_t exit_info{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid, &exit_info, WEXITED | WNOWAIT));
  const std::string exit_description = reap_child(pid);
  if (exit_info.si_code != CLD_EXITED || exit_info.si_status != 0) {
    return make_error(EIO, fmt::format("{:?} {}", command[0], exit_description));
  }
  return {};
}

// The leader of the command's process group kills that group, and any that the command leads, when
// this process dies or `timeout` after the command's start. This process may be paused by then.
Status run_with_watchdog(const std::vector<std::string>& command, Duration timeout, int socket) {
  // The command must not inherit a server's real-time priority.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_OTHER, &parameters);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error(errno, "cannot create a pipe");
  }
  const FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  constexpr const char* kScript =
      R"(
read -r pid <&3 || exit
/usr/bin/timeout --foreground "$0" /bin/cat <&3
kill -KILL $pid -$pid 0 2>/dev/null)";
  const std::string seconds = std::to_string(std::chrono::duration<double>(timeout).count());
  const pid_t watchdog = TRY(spawn_process({"/bin/sh", "-c", kScript, seconds}, /*log_path=*/{},
                                           read_end.get(), /*process_group=*/0));
  Status status = run_until_cancelled(command, watchdog, socket, write_end.get());
  kill(watchdog, SIGKILL);
  reap_child(watchdog);
  return status;
}

}  // namespace

Status validate_power_fence_command(const std::vector<std::string>& command,
                                    std::string_view setting_name) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(command.at(0), error) ||
      access(command[0].c_str(), X_OK) != 0) {
    return make_error(EINVAL,
                      fmt::format("{}: {:?} is not an executable file", setting_name, command[0]));
  }
  return {};
}

// posix_spawn waits for the program's disk, and waitpid for a killed process that is in a system
// call, so both run on another thread. Each side signals the other by closing its socket.
Task<Status> run_power_fence_command(EventLoop& loop, std::vector<std::string> command,
                                     std::string target, Duration timeout) {
  command.push_back(std::move(target));
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    co_return make_system_error(errno, "cannot create a socket pair");
  }
  const FileDescriptor loop_socket(sockets[0]);
  const std::unique_ptr<Poller::Watcher> watcher = loop.watch_input(loop_socket.get());
  std::promise<Status> promise;
  std::future<Status> result = promise.get_future();
  auto run_command = [command = std::move(command), timeout,
                      thread_socket = FileDescriptor(sockets[1]),
                      promise = std::move(promise)]() mutable {
    promise.set_value(run_with_watchdog(command, timeout, thread_socket.get()));
  };
  CO_TRY(start_detached_thread(std::move(run_command)));
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    co_await watcher->wait_for_event();
  }
  co_return result.get();
}

}  // namespace tandemfs
