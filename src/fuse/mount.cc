#include "fuse/mount.h"

#include <spdlog/spdlog.h>

#include "fuse/session.h"

namespace tandemfs {
namespace {

class NodeProcess {
 public:
  NodeProcess(EventLoop& loop, Notifier& notifier, const FuseOptions& options)
      : loop_(loop), notifier_(notifier), options_(options) {}

  Task<Status> run_until_stopped(MountOptions mount_options) {
    TaskScope signal_scope;
    signal_scope.spawn(stop_on_signal());
    mount_options.on_inode_unlinked = [this](InodeId inode) {
      if (session_) {
        session_->get_adapter().get_cache_invalidator().evict_unlinked_inode(inode);
      }
    };
    const uint32_t node_id = mount_options.node_id;
    auto joined = co_await stoppable_.run(FileSystem::mount(loop_, std::move(mount_options)));
    if (!joined) {
      co_return {};
    }
    const std::unique_ptr<FileSystem> file_system = CO_TRY(std::move(*joined));

    session_ = std::make_unique<FuseSession>(loop_, *file_system, notifier_, options_);
    Status status = session_->mount();
    if (status) {
      spdlog::info("node {} is mounted on {}", node_id, options_.mount_point.string());
      status = (co_await stoppable_.run(session_->serve_requests())).value_or(Status());
    }
    const bool has_left =
        (co_await run_with_timeout(leave_cluster(*file_system), options_.unmount_timeout))
            .has_value();
    session_.reset();
    if (!has_left) {
      co_return make_error(ETIMEDOUT,
                           "timed out leaving the cluster; this node's journal will be replayed");
    }
    spdlog::info("node {} has left the cluster", node_id);
    co_return status;
  }

 private:
  Task<> stop_on_signal() {
    const int signal_number = co_await loop_.wait_for_termination_signal();
    spdlog::info("stopping on signal {}", signal_number);
    stoppable_.close();
  }

  Task<> leave_cluster(FileSystem& file_system) {
    co_await session_->get_adapter().wait_for_requests();
    session_.reset();
    co_await file_system.unmount();
  }

  EventLoop& loop_;
  Notifier& notifier_;
  const FuseOptions& options_;
  std::unique_ptr<FuseSession> session_;
  TaskScope stoppable_;
};

}  // namespace

Status run_mount(const ClusterKey& key, MountOptions mount_options,
                 const FuseOptions& fuse_options) {
  std::error_code error;
  if (!std::filesystem::is_directory(fuse_options.mount_point, error)) {
    return make_system_error(error ? error.value() : ENOTDIR,
                             "mount point " + fuse_options.mount_point.string());
  }
  const std::unique_ptr<Notifier> notifier = TRY(Notifier::start_process());
  EventLoop loop(key);
  loop.set_polling_duration(fuse_options.polling_duration);
  NodeProcess process(loop, *notifier, fuse_options);
  return loop.run(process.run_until_stopped(std::move(mount_options)));
}

}  // namespace tandemfs
