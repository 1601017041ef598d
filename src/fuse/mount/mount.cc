#include "fuse/mount/mount.h"

#include <fnmatch.h>
#include <spdlog/spdlog.h>

#include <list>
#include <ranges>

#include "base/gauge.h"
#include "fs/coherence/file_locks.h"
#include "fuse/locks/lock_holder_monitor.h"
#include "fuse/mount/kernel_probes.h"
#include "fuse/mount/reload_exit.h"
#include "fuse/mount/session.h"
#include "lock/status.h"

namespace tandemfs {
namespace {

// Covers a caller's wakeup and next request, or a round trip to a lock server on a fast network.
constexpr Duration kSpareCpuPollingDuration = std::chrono::microseconds(150);

constexpr Duration kCallAgeSampleInterval = std::chrono::seconds(1);
Gauge call_age_gauge("node.oldest_call_age_seconds");

// `umount --force` aborts the connection before it removes the mount.
constexpr Duration kForcedUnmountTimeout = std::chrono::seconds(1);

// Ends the wait for a page that is locked by a READ which a stopping node no longer serves.
constexpr Duration kPageDropTimeout = std::chrono::seconds(1);

// The kernel can keep the inode of a closed file for a moment, and does not report why.
constexpr Duration kEvictionRetryInterval = std::chrono::milliseconds(20);
constexpr int kMaxEvictionRetryCount = 50;

// With FuseOptions::unmount_timeout, it is below the 90 s after which systemd kills a service.
constexpr Duration kMaxDrainDuration = std::chrono::seconds(70);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(100);

using Notifiers = std::vector<std::unique_ptr<Notifier>>;

// Tells an unmount from an abort, for which the device reports the same error.
Task<Status> check_unmounted(const MountRoot& root) {
  for (const Instant deadline = get_time() + kForcedUnmountTimeout; root.is_in_mount_table();) {
    if (get_time() < deadline) {
      co_await sleep_for(kForcedUnmountTimeout / 50);
    } else if (is_disconnected_mount(root.get_mount_point()) && root.open_mount_point()) {
      co_return make_error(ECONNABORTED, fmt::format("the FUSE connection of {} was aborted",
                                                     root.get_mount_point().string()));
    } else {
      break;  // The mount is another process's, or was covered by this one.
    }
  }
  co_return Status();
}

// Whether the unlinked `inode` is open, or survives an eviction, as a working directory does.
Task<bool> is_used_by_kernel(MountContext& context, InodeId inode) {
  const auto find_nodes = [&] {
    std::vector<NodeId> ids;
    context.nodes.append_nodes_of_inode(inode, ids);
    return ids;
  };
  // close returns once it has queued RELEASE.
  co_await context.kernel_pages.wait_for_all_queued_requests();
  const std::vector<NodeId> ids = find_nodes();
  if (std::ranges::any_of(ids,
                          [&](NodeId id) { return context.nodes.get_node(id).open_count != 0; })) {
    co_return true;
  }
  // The kernel keeps the inode until the reply to RELEASE, which follows the end of its file locks.
  if (ids.empty() || context.file_system.get_file_locks().has_lock_state(inode)) {
    co_return false;
  }
  for (int retry_count = 0;; ++retry_count) {
    const bool is_finished = co_await context.invalidator.evict_closed_nodes(ids);
    co_await context.kernel_pages.wait_for_all_queued_requests();
    if (find_nodes().empty()) {
      co_return false;
    }
    if (!is_finished || inode.is_directory || context.invalidator.is_pinned(inode) ||
        retry_count == kMaxEvictionRetryCount) {
      co_return true;
    }
    co_await sleep_for(kEvictionRetryInterval);
  }
}

// Whether a later process can resume the mounts after a refused rejoin: once another process with
// the node's id has ended, or once the lock servers have the node's settings again.
bool is_temporary_refusal(const Error& error) {
  return error.code == EEXIST || error.code == EINVAL;
}

class NodeProcess {
 public:
  NodeProcess(EventLoop& loop, const Notifiers& notifiers, const FuseOptions& options,
              SupervisorLink& link)
      : loop_(loop), notifiers_(notifiers), options_(options), link_(link) {
    // Mounts count, and not requests: the callers of one mount wait for each other in the kernel.
    loop.enable_send_batching([this] { return count_busy_mounts(); });
  }

  Task<Status> run_until_stopped(MountOptions mount_options) {
    TaskScope signal_scope;
    signal_scope.spawn(stop_on_signal());
    signal_scope.spawn(stop_on_wrong_server_id(mount_options.cluster));
    TaskScope notifier_scope;
    for (const std::unique_ptr<Notifier>& notifier : notifiers_) {
      notifier_scope.spawn(stop_on_notifier_exit(*notifier));
    }
    mount_options.on_inode_unlinked = [this](InodeId inode) {
      for (FuseSession& session : sessions_) {
        session.get_context().invalidator.evict_unlinked_inode(inode);
      }
    };
    mount_options.is_inode_open = std::bind_front(&NodeProcess::is_inode_open, this);
    mount_options.on_fatal_error = [this](const Error& error) {
      if (!is_temporary_refusal(error)) {
        link_.end_supervision();
      }
      std::_Exit(EXIT_FAILURE);
    };
    mount_options.restart_recorder = &link_;
    if (InheritedState state = link_.recover_state(); link_.is_restart()) {
      // Otherwise the wait for the lease gives those threads time.
      if (!(co_await stoppable_.run(link_.wait_for_predecessor_threads())).value_or(false)) {
        state.identity.reset();
      }
      mount_options.inherited_state = std::move(state);
    }
    const uint32_t node_id = mount_options.node_id;
    TaskScope joining_scope;
    joining_scope.spawn(exit_on_reload(loop_, link_, /*file_system=*/nullptr));
    auto joined = co_await stoppable_.run(FileSystem::mount(loop_, std::move(mount_options)));
    if (!joined) {
      co_return server_id_status_;
    }
    const std::unique_ptr<FileSystem> file_system = CO_TRY(std::move(*joined));
    joining_scope.close();
    TaskScope reload_scope;
    reload_scope.spawn(exit_on_reload(loop_, link_, file_system.get()));

    if (Status status = link_.check_node_name(file_system->get_file_locks().get_node_name());
        !status) {
      link_.end_supervision();
      co_return status;
    }
    LockHolderMonitor lock_holders(file_system->get_file_locks(), link_);
    Task<Status> start = link_.is_restart() ? resume_sessions(*file_system, lock_holders)
                                            : mount_sessions(*file_system, lock_holders);
    Status status = (co_await stoppable_.run(std::move(start))).value_or(Status());
    if (status) {
      const auto get_path = [](const FuseSession& session) {
        return session.get_mount_root().get_mount_point().native();
      };
      spdlog::info("node {} is mounted on {}", node_id,
                   fmt::join(sessions_ | std::views::transform(get_path), ", "));
      TaskScope sampling_scope;
      sampling_scope.spawn(sample_call_ages(*file_system));
      status = (co_await stoppable_.run(serve_until_unmounted())).value_or(Status());
    } else if (link_.has_unmounted_connection()) {
      status = {};
    } else if (link_.is_restart() && !link_.has_ended_connection()) {
      // The destruction of a resumed session would unmount it.
      spdlog::error("{}", status.error().to_string());
      std::_Exit(EXIT_FAILURE);
    }
    link_.end_supervision();
    reload_scope.close();
    file_system->resume_membership();
    signal_scope.close();
    stoppable_.close();
    TaskScope leaving_scope;
    TaskScope timer_scope;
    timer_scope.spawn(close_after_unmount_timeout(leaving_scope, *file_system));
    const bool has_left = (co_await leaving_scope.run(leave_cluster(*file_system))).has_value();
    timer_scope.close();
    sessions_.clear();
    CO_TRY(server_id_status_);
    if (!has_left) {
      co_return make_error(ETIMEDOUT,
                           "timed out leaving the cluster; this node's journal will be replayed");
    }
    spdlog::info("node {} has left the cluster", node_id);
    co_return status;
  }

 private:
  Task<Status> resume_sessions(FileSystem& file_system, LockHolderMonitor& lock_holders) {
    for (size_t index = 0; index < notifiers_.size(); ++index) {
      FuseSession& session =
          sessions_.emplace_back(loop_, file_system, *notifiers_[index], link_, index, options_);
      CO_TRY(co_await session.resume_mount());
      lock_holders.add_mount(session.get_mount_root().get_device_number());
    }
    co_return co_await lock_holders.inherit_holders(
        std::bind_front(&NodeProcess::wait_for_queued_requests, this));
  }

  Task<> wait_for_queued_requests() {
    // The sessions can be destroyed as soon as stoppable_ is closed.
    const auto wait_in_each_session = [this]() -> Task<> {
      co_await sleep_for(Duration::zero());  // They begin to serve.
      for (FuseSession& session : sessions_) {
        co_await session.get_context().kernel_pages.wait_for_all_queued_requests();
      }
    };
    co_await stoppable_.run(wait_in_each_session());
  }

  Task<Status> mount_sessions(FileSystem& file_system, LockHolderMonitor& lock_holders) {
    CO_TRY(co_await lock_holders.terminate_abandoned_holders());
    for (size_t index = 0; index < notifiers_.size(); ++index) {
      const std::filesystem::path& mount_point = options_.mount_points[index];
      if (const Status status =
              options_.protects_mount_points ? protect_mount_point(mount_point) : Status();
          !status) {
        spdlog::warn("{}; it takes writes while it is unmounted", status.error().to_string());
      }
      FuseSession& session =
          sessions_.emplace_back(loop_, file_system, *notifiers_[index], link_, index, options_);
      CO_TRY(session.mount());
      lock_holders.add_mount(session.get_mount_root().get_device_number());
    }
    co_return {};
  }

  Task<bool> is_inode_open(InodeId inode) {
    // The sessions can be destroyed as soon as stoppable_ is closed.
    co_return (co_await stoppable_.run(is_open_in_any_session(inode))).value_or(false);
  }

  Task<bool> is_open_in_any_session(InodeId inode) {
    for (FuseSession& session : sessions_) {
      if (co_await is_used_by_kernel(session.get_context(), inode)) {
        co_return true;
      }
    }
    co_return false;
  }

  // Returns when the first connection has ended.
  Task<Status> serve_until_unmounted() {
    Status status;
    Event has_ended;
    const auto serve_session = [&](FuseSession& session) -> Task<> {
      Status result = co_await session.serve_requests();
      if (result) {
        result = co_await check_unmounted(session.get_mount_root());
      }
      if (status) {
        status = std::move(result);
      }
      has_ended.set();
    };
    TaskScope scope;
    for (FuseSession& session : sessions_) {
      scope.spawn(serve_session(session));
    }
    co_await has_ended.wait();
    co_return status;
  }

  // The supervisor replaces this process as after a crash, and the notifier's watchdog drops the
  // pages.
  Task<> stop_on_notifier_exit(Notifier& notifier) {
    spdlog::error("{}", (co_await notifier.receive_completions(loop_)).to_string());
    std::_Exit(EXIT_FAILURE);
  }

  // Shows each fault that makes a call wait, whatever its cause.
  Task<> sample_call_ages(FileSystem& file_system) {
    for (;; co_await sleep_for(kCallAgeSampleInterval)) {
      Duration age{};
      for (FuseSession& session : sessions_) {
        age = std::max(age, session.get_context().requests.measure_oldest_request_age());
      }
      call_age_gauge.set(duration_cast<std::chrono::seconds>(age).count());
      file_system.report_oldest_call_age(age);
    }
  }

  Task<> stop_on_signal() {
    const int signal_number = co_await loop_.wait_for_termination_signal();
    spdlog::info("stopping on signal {}", signal_number);
    stoppable_.close();
  }

  // Lock requests to a server that has other shards would wait indefinitely.
  Task<> stop_on_wrong_server_id(ClusterConfig config) {
    server_id_status_ = co_await verify_server_ids(loop_, std::move(config));
    if (!server_id_status_) {
      stoppable_.close();
    }
  }

  // A long call, such as a large put, is no sign of a failure.
  Task<> close_after_unmount_timeout(TaskScope& scope, const FileSystem& file_system) {
    const Instant drain_deadline = get_time() + kMaxDrainDuration;
    for (Instant deadline = get_time() + options_.unmount_timeout; get_time() < deadline;) {
      co_await sleep_for(kDrainPollInterval);
      if (get_time() < drain_deadline && count_busy_mounts() > 0 && !file_system.is_stalled()) {
        deadline = get_time() + options_.unmount_timeout;
      }
    }
    scope.close();
  }

  size_t count_busy_mounts() {
    return std::ranges::count_if(sessions_, [](FuseSession& session) {
      return session.get_context().handlers.get_task_count() > 0;
    });
  }

  Task<> leave_cluster(FileSystem& file_system) {
    file_system.get_file_locks().cancel_waits();
    for (FuseSession& session : sessions_) {
      session.start_draining();
    }
    for (FuseSession& session : sessions_) {
      co_await session.get_context().handlers.join();
    }
    co_await run_with_timeout(drop_all_pages(), kPageDropTimeout);
    sessions_.clear();
    co_await file_system.unmount();
  }

  // The end of a session releases its page locks, but open files keep their pages readable.
  Task<> drop_all_pages() {
    TaskScope scope;
    for (FuseSession& session : sessions_) {
      scope.spawn(session.get_context().kernel_pages.drop_all_pages());
    }
    co_await scope.join();
  }

  EventLoop& loop_;
  const Notifiers& notifiers_;
  const FuseOptions& options_;
  SupervisorLink& link_;
  std::list<FuseSession> sessions_;
  Status server_id_status_;
  TaskScope stoppable_;
};

// Mounting inside one of its own mounts, or by a path that leads through one, as DIRECTORY/. does,
// would make the daemon wait for itself.
Result<std::vector<std::filesystem::path>> resolve_mount_points(
    const std::vector<std::filesystem::path>& mount_points) {
  // autofs blocks each walk of its directory until the mount exists, but not a descriptor's link.
  if (mount_points.size() == 1 &&
      fnmatch("/proc/[0-9]*/fd/[0-9]*", mount_points[0].c_str(), FNM_PATHNAME) == 0) {
    return mount_points;
  }
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::path& mount_point : mount_points) {
    std::error_code error;
    const bool is_disconnected = is_disconnected_mount(mount_point);
    const std::filesystem::path path =
        is_disconnected ? std::filesystem::absolute(mount_point).lexically_normal()
                        : std::filesystem::canonical(mount_point, error);
    if (!is_disconnected && (error || !std::filesystem::is_directory(path, error))) {
      return make_system_error(error ? error.value() : ENOTDIR,
                               "mount point " + mount_point.string());
    }
    for (const std::filesystem::path& other : paths) {
      const auto [path_end, other_end] = std::ranges::mismatch(path, other);
      if (path_end == path.end() || other_end == other.end()) {
        return make_error(
            EINVAL, fmt::format("mount points {} and {} overlap", other.string(), path.string()));
      }
    }
    // The removal of ".." changes the meaning of a path with a symbolic link.
    paths.push_back(is_disconnected && !is_disconnected_mount(path) ? mount_point : path);
  }
  return paths;
}

void warn_of_cached_splice() {
  if (const Result<bool> is_cached = is_splice_cached(); !is_cached) {
    spdlog::warn("{}", is_cached.error().to_string());
  } else if (*is_cached) {
    spdlog::warn(
        "this kernel serves sendfile and splice from its page cache, so they can send old data "
        "while this node is paused; see the limits in docs/posix.md");
  }
}

}  // namespace

Status run_mount(const ClusterKey& key, MountOptions mount_options, FuseOptions fuse_options,
                 SupervisorLink& link) {
  if (link.is_restart()) {
    fuse_options.mount_points.clear();
    for (const ConnectionState& connection : link.connections) {
      fuse_options.mount_points.push_back(connection.get_mount_root().get_mount_point());
    }
  } else {
    fuse_options.mount_points = TRY(resolve_mount_points(fuse_options.mount_points));
    warn_of_cached_splice();
  }
  if (!mount_options.optimizations.disables_early_create_reply) {
    const Status status = verify_getattr_after_create();
    fuse_options.answers_creates_early = status.has_value();
    if (!status) {
      spdlog::warn("each create keeps its directory locked until it is durable: {}",
                   status.error().to_string());
    }
  }
  Notifiers notifiers;
  for (const ConnectionState& connection : link.connections) {
    notifiers.push_back(TRY(Notifier::start_process(
        link.supervision_socket.get(),
        std::bind_front(&ConnectionState::list_nodes_with_pages, &connection))));
  }
  EventLoop loop(key);
  if (fuse_options.polling_duration > Duration::zero()) {
    loop.set_polling_duration(fuse_options.polling_duration);
  } else if (!mount_options.optimizations.disables_spare_cpu_polling) {
    loop.set_spare_cpu_polling_duration(kSpareCpuPollingDuration);
  }
  NodeProcess process(loop, notifiers, fuse_options, link);
  return loop.run(process.run_until_stopped(std::move(mount_options)));
}

}  // namespace tandemfs
