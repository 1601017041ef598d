#include "fuse/restart/supervisor.h"

#include <linux/oom.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <list>
#include <thread>

#include "fuse/procfs_process.h"
#include "fuse/restart/mount_lock.h"
#include "fuse/socket_pair.h"

namespace tandemfs {
namespace {

using Clock = std::chrono::steady_clock;

// The kernel closes a dead process's descriptors one by one, and this also limits a crash loop.
constexpr auto kRestartDelay = std::chrono::milliseconds(100);
// A node that crashes this often may be crashed by the requests that it inherits.
constexpr size_t kMaxCrashCount = 5;
constexpr auto kCrashPeriod = std::chrono::seconds(30);
constexpr int kSignalExitCodeBase = 128;

Status write_pid_file(const std::filesystem::path& path, pid_t process_id) {
  const std::string new_path = path.string() + ".new";
  if (!(std::ofstream(new_path) << process_id << '\n'
                                << std::flush) ||
      rename(new_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "cannot write " + path.string());
  }
  return {};
}

// An idle node process is no larger than its supervisor, whose death would disconnect the mounts.
void raise_oom_score() {
  constexpr const char* kPath = "/proc/self/oom_score_adj";
  if (int score = 0; std::ifstream(kPath) >> score && score > OOM_SCORE_ADJ_MIN) {
    std::ofstream(kPath) << std::min(score + 1, OOM_SCORE_ADJ_MAX);
  }
}

class Supervisor {
 public:
  explicit Supervisor(const SupervisorOptions& options)
      : options_(options), link_(options.mount_points.size()) {}

  Result<int> run_until_stopped() {
    std::ranges::for_each(options_.mount_points, abort_abandoned_mount);
    TRY(open_signal_descriptor());
    SocketPair sockets = TRY(create_socket_pair());
    supervision_socket_ = std::move(sockets.parent);
    link_.supervision_socket = std::move(sockets.child);
    TRY(start_node());
    bool has_restarted = false;
    while (wait_for_node_end() && may_restart_node()) {
      has_restarted = true;
      spdlog::error("node process {} has died; calls wait for its successor", node_id_);
      std::this_thread::sleep_for(kRestartDelay);
      reap_children();
      record_remaining_threads();
      TRY(start_node());
    }
    link_.devices.clear();
    supervision_socket_ = FileDescriptor();
    while (!node_status_) {
      handle_signal();
    }
    const int exit_code = get_exit_code();
    if (exit_code == 0 && has_restarted) {
      detach_disconnected_mounts();
    }
    return exit_code;
  }

 private:
  int get_exit_code() const {
    if (WIFEXITED(*node_status_)) {
      return WEXITSTATUS(*node_status_);
    }
    // It has no handler before it joins, and after it has left.
    const int signal_number = WTERMSIG(*node_status_);
    return signal_number == stop_signal_ ? 0 : kSignalExitCodeBase + signal_number;
  }

  // A node process that stops before it has resumed a mount does not unmount it.
  void detach_disconnected_mounts() const {
    for (const ConnectionState& connection : link_.connections) {
      const MountRoot mount = connection.get_mount_root();
      const FileDescriptor root = mount.open_mount_point();
      if (root && is_disconnected_mount(mount.get_mount_point())) {
        mount.detach_mount(root);
      }
    }
  }

  Status open_signal_descriptor() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGINT, SIGTERM, SIGUSR1, SIGCONT, SIGCHLD}) {
      sigaddset(&signals, signal_number);
    }
    std::signal(SIGCHLD, SIG_DFL);
    // Their default action would disconnect the mounts. The node process inherits this.
    for (const int signal_number : {SIGHUP, SIGPIPE, SIGUSR2, SIGXFSZ}) {
      std::signal(signal_number, SIG_IGN);
    }
    sigprocmask(SIG_BLOCK, &signals, &node_signal_mask_);
    sigaddset(&node_signal_mask_, SIGUSR1);
    signals_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC));
    return signals_ ? Status() : make_system_error(errno, "cannot create a signalfd");
  }

  Status start_node() {
    SocketPair sockets = TRY(create_socket_pair());
    message_socket_ = std::move(sockets.parent);
    link_.record_start();
    const pid_t supervisor_id = getpid();
    const pid_t process_id = fork();
    if (process_id < 0) {
      return make_system_error(errno, "cannot fork the node process");
    }
    if (process_id == 0) {
      link_.message_socket = std::move(sockets.child);
      std::exit(run_node(supervisor_id));
    }
    node_id_ = process_id;
    node_status_.reset();
    return {};
  }

  int run_node(pid_t supervisor_id) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != supervisor_id) {
      return EXIT_FAILURE;
    }
    raise_oom_score();
    signals_ = FileDescriptor();
    message_socket_ = FileDescriptor();
    supervision_socket_ = FileDescriptor();
    sigprocmask(SIG_SETMASK, &node_signal_mask_, nullptr);
    if (!options_.pid_path.empty()) {
      if (const Status status = write_pid_file(options_.pid_path, getpid()); !status) {
        spdlog::error("{}", status.error().to_string());
        if (!link_.is_restart()) {
          return EXIT_FAILURE;
        }
      }
    }
    const int exit_code = options_.run_node(link_);
    link_.end_supervision();
    return exit_code;
  }

  // Returns false if the node process stops on purpose. waitpid would not report the death of one
  // whose thread waits for the reply to a FUSE request.
  bool wait_for_node_end() {
    while (true) {
      std::array events = {pollfd{signals_.get(), POLLIN}, pollfd{message_socket_.get(), POLLIN}};
      poll(events.data(), events.size(), -1);
      if (events[0].revents != 0) {
        handle_signal();
      } else if (events[1].revents != 0) {
        std::optional<FileDescriptor> device = receive_supervisor_message(message_socket_.get());
        if (!device || !*device) {
          return !device;
        }
        mount_locks_.emplace_back(link_.connections[link_.devices.size()].get_mount_root());
        link_.devices.push_back(std::move(*device));
        if (link_.devices.size() == options_.mount_points.size()) {
          options_.on_mounted();
        }
      }
    }
  }

  bool may_restart_node() {
    if (stop_signal_ != 0 || link_.devices.size() != options_.mount_points.size()) {
      return false;
    }
    std::erase_if(crash_times_, [](auto time) { return time + kCrashPeriod < Clock::now(); });
    link_.is_crash_loop = crash_times_.size() >= kMaxCrashCount;
    // Only a new mount helps if the inherited state crashes each process.
    if ((link_.is_crash_loop && link_.get_failed_start_count() >= kMaxCrashCount) ||
        link_.has_overflowed()) {
      spdlog::critical("node process {} has died, and its mounts are disconnected: {}", node_id_,
                       link_.has_overflowed() ? "it had too many open files to record"
                                              : "it has crashed repeatedly");
      return false;
    }
    return true;
  }

  void record_remaining_threads() {
    auto& predecessors = link_.predecessors_by_thread_id;
    std::erase_if(predecessors,
                  [](const auto& entry) { return !entry.second->has_thread(entry.first); });
    if (const auto process = node_status_ ? nullptr : open_process(node_id_)) {
      for (const uint32_t thread_id : process->list_thread_ids()) {
        predecessors[thread_id] = process;
      }
    }
  }

  // Waits for a signal.
  void handle_signal() {
    signalfd_siginfo signal{};
    if (read(signals_.get(), &signal, sizeof(signal)) < 0 || signal.ssi_signo == SIGCHLD) {
      reap_children();
      return;
    }
    const auto signal_number = static_cast<int>(signal.ssi_signo);
    if (signal_number == SIGINT || signal_number == SIGTERM) {
      stop_signal_ = signal_number;
    }
    if (!node_status_) {
      kill(node_id_, signal_number);
    }
  }

  void reap_children() {
    int status = 0;
    for (pid_t id = 0; (id = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (id == node_id_) {
        node_status_ = status;
      }
      if (WIFSIGNALED(status) && WTERMSIG(status) != stop_signal_) {
        spdlog::error("process {} was killed by signal {}", id, WTERMSIG(status));
      }
      if (status != 0 && status != W_EXITCODE(0, SIGKILL)) {
        crash_times_.push_back(Clock::now());
      }
    }
  }

  const SupervisorOptions& options_;
  SupervisorLink link_;
  std::list<MountLock> mount_locks_;
  sigset_t node_signal_mask_{};
  FileDescriptor signals_;
  FileDescriptor message_socket_;
  FileDescriptor supervision_socket_;
  pid_t node_id_ = 0;
  std::optional<int> node_status_;  // The wait status of node_id_, once it has been reaped.
  int stop_signal_ = 0;
  std::vector<Clock::time_point> crash_times_;
};

}  // namespace

Result<int> run_supervisor(const SupervisorOptions& options) {
  return Supervisor(options).run_until_stopped();
}

}  // namespace tandemfs
