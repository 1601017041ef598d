#include <spdlog/spdlog.h>

#include <thread>

#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/reload_check.h"
#include "fuse/mount/mount.h"
#include "fuse/process/node_privileges.h"
#include "fuse/restart/supervisor.h"
#include "membership/membership_client.h"

namespace tandemfs {
namespace {

constexpr auto kConfigurationRetryInterval = std::chrono::seconds(1);

struct Arguments {
  SettingSources sources;
  std::vector<std::string> mount_points;
  std::vector<std::string> mount_flags;
  std::string pid_path;
  uint32_t node_id = 0;
  bool protects_mount_points = false;
};

struct Configuration {
  Settings settings;
  FuseOptions fuse_options;
  ClusterKey key;
  ConfigurationCopy copy;
};

// Reads no file if `copy` is given.
Result<Configuration> load_configuration(const Arguments& arguments,
                                         const std::optional<ConfigurationCopy>& copy) {
  const std::string text = copy ? copy->config_text : TRY(read_config_text(arguments.sources));
  Settings settings = TRY(parse_settings(arguments.sources, text));
  settings.cluster.machine = read_machine_identity();
  TRY(require_block_server(settings));
  TRY(require_lock_servers(settings));
  FuseOptions fuse_options{.mount_points = settings.mount_points,
                           .polling_duration = settings.polling_duration,
                           .serves_rename_ioctl = settings.serves_rename_ioctl,
                           .protects_mount_points = true,
                           .mount_flags = arguments.mount_flags};
  if (!arguments.mount_points.empty()) {
    fuse_options.mount_points = {arguments.mount_points.begin(), arguments.mount_points.end()};
    // Such a directory may be temporary, and rmdir fails for an immutable one.
    fuse_options.protects_mount_points = arguments.protects_mount_points;
  }
  fuse_options.caches_directories = !settings.optimizations.disables_directory_cache;
  if (fuse_options.mount_points.empty()) {
    return make_error(EINVAL, "missing DIRECTORY, or mount_points in the configuration file");
  }
  TRY(check_node_privileges());
  const ClusterKey key = copy ? ClusterKey{copy->key} : TRY(load_cluster_key(settings));
  return Configuration{settings, fuse_options, key, {text, key.secret}};
}

// An exit could close the devices of the mounts that this process is to adopt.
Result<Configuration> wait_for_configuration(const Arguments& arguments,
                                             const std::optional<ReceivedHandover>& handover) {
  const bool adopts_mounts =
      handover ? handover->kind != Handover::Kind::kTrial : has_stored_files();
  const bool is_rollback = handover && handover->kind == Handover::Kind::kRollback;
  while (true) {
    Result<Configuration> configuration = load_configuration(
        arguments, is_rollback ? handover->previous_configuration : std::nullopt);
    if (configuration || !adopts_mounts) {
      return configuration;
    }
    spdlog::error("{}; calls wait until this is corrected", configuration.error().to_string());
    std::this_thread::sleep_for(kConfigurationRetryInterval);
  }
}

Result<int> run_mount_command(const Arguments& arguments) {
  std::optional<ReceivedHandover> handover = take_handover();
  const auto [settings, fuse_options, key, copy] = TRY(wait_for_configuration(arguments, handover));
  const auto run_node = [&](SupervisorLink& link) {
    initialize_admission_gauge();
    return report_status(run_as_daemon(settings, MetricsPortOffset::kNode, arguments.node_id, [&] {
      return run_mount(key,
                       {.cluster = settings.cluster,
                        .node_id = arguments.node_id,
                        .key_file = std::filesystem::absolute(settings.key_file),
                        .optimizations = settings.optimizations,
                        .discard_delay = settings.discard_delay,
                        .buffers_writes = settings.buffers_writes},
                       fuse_options, link);
    }));
  };
  const auto check_reload = [&](const ConfigurationCopy& previous_copy, const DurableView& view) {
    // If this program cannot parse the previous text, every address counts as changed.
    const Settings previous =
        parse_settings(arguments.sources, previous_copy.config_text).value_or(Settings());
    return check_reloaded_cluster({previous.cluster, ClusterKey{previous_copy.key}},
                                  {settings.cluster, key}, view);
  };
  return run_supervisor({.mount_points = fuse_options.mount_points,
                         .pid_path = arguments.pid_path,
                         .on_mounted = notify_readiness,
                         .run_node = run_node,
                         .is_reloadable = true,
                         .check_reload = check_reload,
                         .configuration = copy},
                        std::move(handover));
}

}  // namespace

void add_mount_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("mount", "Join the cluster and serve one or more mounts");
  const auto shared_arguments = std::make_shared<Arguments>();
  command.callback([shared_arguments, &exit_code] {
    const Result<int> result = run_mount_command(*shared_arguments);
    exit_code = result ? *result : report_status(tl::unexpected(result.error()));
  });
  Arguments& arguments = *shared_arguments;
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
  command.add_option("--pid-file", arguments.pid_path,
                     "Keep the id of the process that serves the mounts in this file");
  command.add_flag(
      "--protect-mount-points", arguments.protects_mount_points,
      "Make each empty DIRECTORY immutable, like those of mount_points, so that it takes no "
      "file while unmounted");
  add_cluster_options(command, arguments.sources);
  add_setting_options(command, arguments.sources,
                      {"clock_mode", "polling", "discard_delay", "metrics_address", "rename_ioctl",
                       "buffered_writes"});
}

}  // namespace tandemfs
