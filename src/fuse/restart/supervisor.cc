#include "fuse/restart/supervisor.h"

#include <fcntl.h>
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

#include "fuse/restart/kernel_mount.h"
#include "fuse/restart/mount_lock.h"
#include "fuse/restart/reloader.h"

namespace tandemfs {
namespace {

using Clock = std::chrono::steady_clock;

// The kernel closes a dead process's descriptors one by one, and this also limits a crash loop.
constexpr auto kRestartDelay = std::chrono::milliseconds(100);
// Follows kMaxCrashCount processes in a row that have not begun to serve.
constexpr auto kFailedStartDelay = std::chrono::seconds(1);
constexpr auto kCrashPeriod = std::chrono::seconds(30);  // For kMaxCrashCount.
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

// A node process holds this lock until the kernel closes its descriptors. Its children and its
// threads with their own descriptor table do not share it. `type` is F_WRLCK or F_UNLCK.
void set_node_lock(const SupervisorFiles& files, short type) {
  const struct flock lock{.l_type = type};
  TEMP_FAILURE_RETRY(fcntl(files.supervision.child.get(), F_SETLKW, &lock));
}

// An idle node process is no larger than its supervisor.
void raise_oom_score() {
  constexpr const char* kPath = "/proc/self/oom_score_adj";
  if (int score = 0; std::ifstream(kPath) >> score && score > OOM_SCORE_ADJ_MIN) {
    std::ofstream(kPath) << std::min(score + 1, OOM_SCORE_ADJ_MAX);
  }
}

class Supervisor {
 public:
  Supervisor(const SupervisorOptions& options, SupervisorFiles files)
      : options_(options),
        files_(std::move(files)),
        link_(files_.devices.empty() ? options.mount_points.size() : files_.devices.size(),
              files_) {}

  Result<int> run_until_stopped(std::optional<ReceivedHandover> handover) {
    if (!link_.has_known_layout()) {
      remove_stored_files(files_.devices.size());
      return make_error(ESTALE,
                        "cannot resume the mounts, whose state has the layout of another build of "
                        "tandemfs; only a new start of the node can run this one");
    }
    if (handover && handover->kind == Handover::Kind::kTrial) {
      TRY(options_.check_reload(handover->previous_configuration.value_or(ConfigurationCopy()),
                                link_.get_durable_view()));
      return kSuccessfulTrialExitCode;
    }
    reloader_.emplace(files_, link_, options_.configuration, std::move(handover));
    TRY(open_signal_descriptor());
    if (link_.is_restart()) {
      adopt_mounts();
    } else {
      std::ranges::for_each(options_.mount_points, abort_abandoned_mount);
      TRY(start_node());
    }
    while (wait_for_node_end() && may_restart_node()) {
      if (node_id_ != 0) {
        reloader_->handle_node_end();
      }
      restart_node();
    }
    // A successor that has not served has not unmounted, and has had no changes to write.
    const bool is_stopped_during_restart = has_restarted_ && link_.get_failed_start_count() > 0 &&
                                           (stop_signal_ != 0 || link_.has_unmounted_connection());
    close_connections();
    while (!node_status_) {
      handle_signal();
    }
    const int exit_code = is_stopped_during_restart ? 0 : get_exit_code();
    for (size_t index = 0; exit_code == 0 && index < mount_locks_.size(); ++index) {
      detach_disconnected_mounts(link_.connections[index].get_mount_root());
    }
    return exit_code;
  }

 private:
  bool has_all_mounts() const { return files_.devices.size() == link_.connections.size(); }

  void adopt_mounts() {
    if (!reloader_->has_replaced_program()) {
      spdlog::error("the previous supervisor has died; calls wait for a new node process");
    }
    node_status_ = W_EXITCODE(0, SIGKILL);
    for (const ConnectionState& connection : link_.connections) {
      mount_locks_.emplace_back(connection.get_mount_root());
    }
    options_.on_mounted();
    // Waits for the previous supervisor's node process, which has been sent SIGKILL.
    set_node_lock(files_, F_WRLCK);
    set_node_lock(files_, F_UNLCK);
  }

  void close_connections() {
    if (has_all_mounts()) {
      remove_stored_files(files_.devices.size());
    }
    files_.devices.clear();
    files_.supervision.parent = FileDescriptor();
  }

  int get_exit_code() const {
    if (WIFEXITED(*node_status_)) {
      return WEXITSTATUS(*node_status_);
    }
    // It has no handler before it joins, and after it has left.
    const int signal_number = WTERMSIG(*node_status_);
    return signal_number == stop_signal_ ? 0 : kSignalExitCodeBase + signal_number;
  }

  Status open_signal_descriptor() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGINT, SIGTERM, SIGUSR1, SIGCONT, SIGCHLD, kReloadSignal}) {
      sigaddset(&signals, signal_number);
    }
    std::signal(SIGCHLD, SIG_DFL);
    // Their default action would disconnect the mounts. The node process inherits this. A blocked
    // signal is queued even if it is ignored.
    for (const int signal_number : {SIGHUP, SIGPIPE, kReloadSignal, SIGXFSZ}) {
      std::signal(signal_number, SIG_IGN);
    }
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    sigemptyset(&node_signal_mask_);  // After a reload, the supervisor's are blocked already.
    sigaddset(&node_signal_mask_, SIGUSR1);
    signals_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC));
    return signals_ ? Status() : make_system_error(errno, "cannot create a signalfd");
  }

  void restart_node() {
    has_restarted_ = true;
    while (true) {
      const bool has_failed_starts = link_.get_failed_start_count() >= kMaxCrashCount;
      std::this_thread::sleep_for(has_failed_starts ? kFailedStartDelay : kRestartDelay);
      reap_children();
      std::erase_if(crash_times_, [](auto time) { return time + kCrashPeriod < Clock::now(); });
      link_.is_crash_loop = crash_times_.size() >= kMaxCrashCount;
      const Status status = start_node();
      if (status) {
        return;
      }
      spdlog::error("{}", status.error().to_string());
    }
  }

  Status start_node() {
    link_.record_start();
    SocketPair sockets = TRY(create_socket_pair());
    message_socket_ = std::move(sockets.parent);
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
    set_node_lock(files_, F_WRLCK);
    if (getppid() != supervisor_id) {
      return EXIT_FAILURE;
    }
    link_.replace_node_process();
    raise_oom_score();
    signals_ = FileDescriptor();
    message_socket_ = FileDescriptor();
    files_.supervision.parent = FileDescriptor();
    files_.state = FileDescriptor();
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
    // The supervisor replaces a successor that could not start.
    if (exit_code == 0 || !link_.is_restart()) {
      link_.end_supervision();
    }
    return exit_code;
  }

  // Returns false if the node process stops on purpose. waitpid would not report the death of one
  // whose thread waits for the reply to a FUSE request.
  bool wait_for_node_end() {
    while (message_socket_) {
      std::array events = {pollfd{signals_.get(), POLLIN}, pollfd{message_socket_.get(), POLLIN}};
      poll(events.data(), events.size(), reloader_->get_poll_timeout_ms());
      if (reloader_->update_progress() && !node_status_) {
        kill(node_id_, SIGKILL);
      }
      if (events[0].revents != 0) {
        handle_signal();
      } else if (events[1].revents != 0) {
        std::optional<FileDescriptor> device = receive_supervisor_message(message_socket_.get());
        if (!device) {
          if (link_.get_exit_request() != ExitRequest::kAccepted) {
            spdlog::error("node process {} has died", node_id_);
          }
          break;
        }
        if (!*device) {
          return false;
        }
        mount_locks_.emplace_back(link_.connections[files_.devices.size()].get_mount_root());
        files_.devices.push_back(std::move(*device));
        if (has_all_mounts()) {
          store_files(files_);
          options_.on_mounted();
        }
      }
    }
    return true;
  }

  bool may_restart_node() const {
    if (stop_signal_ != 0 || !has_all_mounts()) {
      return false;
    }
    if (link_.has_overflowed()) {
      spdlog::critical(
          "the mounts are disconnected: the node had too many locks or calls in progress to "
          "record");
      return false;
    }
    // Only a process that has joined the cluster notices the end of a connection.
    return link_.get_failed_start_count() == 0 || !link_.has_ended_connection();
  }

  // Waits for a signal.
  void handle_signal() {
    signalfd_siginfo signal{};
    if (read(signals_.get(), &signal, sizeof(signal)) < 0 || signal.ssi_signo == SIGCHLD) {
      reap_children();
      return;
    }
    const auto signal_number = static_cast<int>(signal.ssi_signo);
    if (signal_number == kReloadSignal) {
      if (options_.is_reloadable && signal.ssi_code == SI_QUEUE && stop_signal_ == 0) {
        reloader_->handle_request(static_cast<pid_t>(signal.ssi_pid), signal.ssi_int,
                                  message_socket_.get());
      }
      return;
    }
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
      // A refused start does not depend on the inherited requests.
      if (WIFSIGNALED(status) ? WTERMSIG(status) != SIGKILL : link_.get_failed_start_count() == 0) {
        crash_times_.push_back(Clock::now());
      }
    }
  }

  const SupervisorOptions& options_;
  SupervisorFiles files_;
  SupervisorLink link_;
  std::optional<Reloader> reloader_;
  std::list<MountLock> mount_locks_;
  sigset_t node_signal_mask_{};
  FileDescriptor signals_;
  FileDescriptor message_socket_;
  pid_t node_id_ = 0;
  std::optional<int> node_status_;  // The wait status of node_id_, once it has been reaped.
  int stop_signal_ = 0;
  bool has_restarted_ = false;
  std::vector<Clock::time_point> crash_times_;
};

}  // namespace

Result<int> run_supervisor(const SupervisorOptions& options,
                           std::optional<ReceivedHandover> handover) {
  SupervisorFiles files =
      TRY(adopt_or_create_files(handover ? std::move(handover->files) : take_stored_files()));
  return Supervisor(options, std::move(files)).run_until_stopped(std::move(handover));
}

}  // namespace tandemfs
