#include "cli/snapshot/private_cluster.h"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "block/block_server.h"
#include "block/image_file.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/image.h"
#include "cli/local/preparation.h"
#include "fsck/overlay_device.h"
#include "fuse/mount/mount.h"
#include "fuse/process/node_privileges.h"
#include "fuse/restart/supervisor.h"
#include "lock/lock_server.h"

namespace tandemfs {
namespace {

int run_node(const ClusterKey& key, const ClusterConfig& cluster,
             const std::filesystem::path& mount_point, const std::function<void()>& on_mounted) {
  const FuseOptions fuse_options{.mount_points = {mount_point}, .mount_flags = {"ro"}};
  const auto serve_mount = [&](SupervisorLink& link) {
    return report_status(
        run_mount(key, {.cluster = cluster, .node_id = 0, .discard_delay = std::nullopt},
                  fuse_options, link));
  };
  const Result<int> result = run_supervisor(
      {.mount_points = {mount_point}, .on_mounted = on_mounted, .run_node = serve_mount});
  return result ? *result : report_status(tl::unexpected(result.error()));
}

Task<Status> run_servers(EventLoop& loop, BlockDevice& image, ClusterConfig cluster) {
  OverlayDevice device(image);
  CO_TRY(co_await assign_incarnation(device, /*previous_incarnation=*/0));
  MemoryFenceStore fence_store;
  const auto block_server = CO_TRY(BlockServer::create(device, fence_store));
  const auto listener = CO_TRY(loop.listen(cluster.block_server));
  TaskScope scope;
  scope.spawn(block_server->serve_listener(*listener));
  co_return co_await run_lock_server(loop, cluster, /*server_id=*/0, {});
}

Task<Status> serve_until_node_exits(EventLoop& loop, BlockDevice& image,
                                    const ClusterConfig& cluster, pid_t node_id) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, node_id, 0)));
  const std::unique_ptr<Poller::Watcher> exit_watcher = loop.watch_input(process.get());
  Status status;
  const auto stop_node_on_signal = [&]() -> Task<> {
    co_await wait_for_stop_signal(loop);
    kill(node_id, SIGTERM);
  };
  const auto stop_node_on_failure = [&]() -> Task<> {
    status = co_await run_servers(loop, image, cluster);
    kill(node_id, SIGTERM);
  };
  TaskScope scope;
  scope.spawn(stop_node_on_signal());
  scope.spawn(stop_node_on_failure());
  int wait_status = 0;
  while (waitpid(node_id, &wait_status, WNOHANG) == 0) {
    co_await exit_watcher->wait_for_event();
  }
  co_return status&& wait_status != 0 ? make_error(EIO, "the snapshot's node has failed") : status;
}

}  // namespace

Status serve_image_privately(const std::filesystem::path& image,
                             const std::filesystem::path& mount_point,
                             const std::function<void()>& on_mounted) {
  TRY(check_node_privileges());
  const std::unique_ptr<OfflineImage> device = TRY(open_image_file(image, ImageAccess::kSnapshot));
  const ClusterKey key = generate_cluster_key();
  ClusterConfig cluster{.lock_servers = {Endpoint()}, .clock_mode = ClockMode::kContinuous};
  TRY(assign_free_ports(cluster));
  std::signal(SIGPIPE, SIG_IGN);
  const pid_t node_id = fork();
  if (node_id < 0) {
    return make_system_error(errno, "cannot start the snapshot's node");
  }
  if (node_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    std::_Exit(run_node(key, cluster, mount_point, on_mounted));
  }
  EventLoop loop(key);
  return loop.run(serve_until_node_exits(loop, *device, cluster, node_id));
}

}  // namespace tandemfs
