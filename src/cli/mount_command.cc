#include "cli/commands.h"
#include "cli/daemon.h"
#include "fuse/mount.h"

namespace tandemfs {
namespace {

struct Arguments {
  SettingSources sources;
  std::vector<std::string> mount_points;
  std::vector<std::string> mount_flags;
  uint32_t node_id = 0;
};

Status run_mount_command(const Arguments& arguments) {
  const Settings settings = TRY(load_settings(arguments.sources));
  TRY(require_block_server(settings));
  TRY(require_lock_servers(settings));
  FuseOptions fuse_options{.mount_points = settings.mount_points,
                           .polling_duration = settings.polling_duration,
                           .allows_shared_mappings = settings.allows_shared_mappings,
                           .serves_rename_ioctl = settings.serves_rename_ioctl,
                           .mount_flags = arguments.mount_flags,
                           .on_mounted = notify_readiness};
  if (!arguments.mount_points.empty()) {
    fuse_options.mount_points = {arguments.mount_points.begin(), arguments.mount_points.end()};
  }
  if (fuse_options.mount_points.empty()) {
    return make_error(EINVAL, "missing DIRECTORY, or mount_points in the configuration file");
  }
  const ClusterKey key = TRY(load_cluster_key(settings));
  return run_as_daemon(settings, MetricsPortOffset::kNode, arguments.node_id, [&] {
    return run_mount(key,
                     {.cluster = settings.cluster,
                      .node_id = arguments.node_id,
                      .optimizations = settings.optimizations,
                      .discard_delay = settings.discard_delay},
                     fuse_options);
  });
}

}  // namespace

void add_mount_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("mount", "Join the cluster and serve one or more mounts");
  Arguments& arguments = bind_command(command, exit_code, run_mount_command);
  command
      .add_option("DIRECTORY", arguments.mount_points,
                  "The mount points (default: the setting mount_points)")
      ->expected(1, kMaxMountPointCount);
  command.add_option("--id", arguments.node_id, "This node's id, unique in the cluster")
      ->check(CLI::Range(0U, kMaxNodeCount - 1))
      ->required();
  command.add_option("--options", arguments.mount_flags, "Comma-separated mount flags")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"ro", "noexec"}));
  add_cluster_options(command, arguments.sources);
  add_setting_options(
      command, arguments.sources,
      {"enable", "polling", "discard_delay", "metrics_address", "shared_mappings", "rename_ioctl"});
}

}  // namespace tandemfs
