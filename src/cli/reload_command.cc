#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "cli/commands.h"
#include "fuse/restart/reload_protocol.h"

namespace tandemfs {
namespace {

constexpr int kReceiptTimeoutSeconds = 30;

struct Arguments {
  uint32_t supervisor_id = 0;
  bool is_forced = false;
};

// The signal would end most other programs.
bool is_mount_command(pid_t process_id) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", process_id));
  std::string program;
  std::string command;
  return std::getline(file, program, '\0') && std::getline(file, command, '\0') &&
         command == "mount" && program.find("tandemfs") != std::string::npos;
}

Result<ReloadReply> request_reload(pid_t supervisor_id, ReloadRequest request) {
  // Requests take turns, because the kernel merges pending instances of kReloadSignal. Only the
  // supervisor's user can open this directory, which outlasts its execve.
  const std::string lock_path = fmt::format("/proc/{}/fd", supervisor_id);
  const FileDescriptor lock(open(lock_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot lock " + lock_path);
  }
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, get_reload_reply_signal());
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (sigqueue(supervisor_id, kReloadSignal, {.sival_int = static_cast<int>(request)}) != 0) {
    return make_system_error(errno, fmt::format("cannot signal process {}", supervisor_id));
  }
  bool is_received = false;
  for (int second_count = 0; is_received || second_count < kReceiptTimeoutSeconds; ++second_count) {
    siginfo_t reply{};
    const timespec timeout{.tv_sec = 1};
    if (sigtimedwait(&signals, &reply, &timeout) > 0 && reply.si_pid == supervisor_id) {
      is_received = true;
      if (reply.si_int != static_cast<int>(ReloadReply::kReceived)) {
        return static_cast<ReloadReply>(reply.si_int);
      }
    } else if (kill(supervisor_id, 0) != 0) {
      return make_error(ESRCH, "the node has exited");
    }
  }
  return make_error(ETIMEDOUT,
                    fmt::format("process {} does not answer: it is paused, is not the node's main "
                                "process, or runs a release without reloads",
                                supervisor_id));
}

Status run_reload(const Arguments& arguments) {
  const auto supervisor_id = static_cast<pid_t>(arguments.supervisor_id);
  if (!is_mount_command(supervisor_id)) {
    return make_error(ESRCH, fmt::format("process {} is not a tandemfs mount", supervisor_id));
  }
  switch (
      TRY(request_reload(supervisor_id, arguments.is_forced ? ReloadRequest::kForced
                                                            : ReloadRequest::kWithoutFileLocks))) {
    case ReloadReply::kServing:
      fmt::print("the node serves with the installed program\n");
      return {};
    case ReloadReply::kWaitsForCluster:
      fmt::print(
          "the node runs the installed program, and calls wait until it has joined; its log says "
          "why\n");
      return {};
    case ReloadReply::kBusy:
      return make_error(EBUSY, "the node is still mounting, or another reload is in progress");
    case ReloadReply::kUnusableProgram:
      return make_error(ENOEXEC,
                        "the installed program cannot continue the mounts, so the node keeps its "
                        "program; its log says why");
    case ReloadReply::kNodeNotReady:
      return make_error(
          EBUSY,
          "nothing was reloaded, because buffered writes could not be stored, or the node is "
          "paused; --force drops those writes");
    case ReloadReply::kRolledBack:
      return make_error(ENOEXEC,
                        "the installed program could not serve, so the node has returned to its "
                        "previous program and configuration; its log says why");
    default:
      return make_error(EPROTO, "the node's reply is unknown");
  }
}

}  // namespace

void add_reload_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand(
      "reload", "Replace a node's processes with the installed program, and keep its mounts");
  Arguments& arguments = bind_command(command, exit_code, run_reload);
  command
      .add_option("PID", arguments.supervisor_id, "The process id of the command tandemfs mount")
      ->check(CLI::Range(1U, uint32_t{INT32_MAX}).description(""))
      ->envname("MAINPID")
      ->required();
  command.add_flag("--force", arguments.is_forced,
                   "Reload even if the node is paused, or cannot store its buffered writes");
}

}  // namespace tandemfs
