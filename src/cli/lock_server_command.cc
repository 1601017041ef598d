#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/file_mark_store.h"
#include "cli/power_fence_command.h"
#include "lock/lock_server.h"

namespace tandemfs {
namespace {

struct Arguments {
  SettingSources sources;
  uint32_t server_id = 0;
  LockServerOptions options;
};

Status run_lock_server_command(const Arguments& arguments) {
  const Settings settings = TRY(load_settings(arguments.sources));
  TRY(require_block_server(settings));
  TRY(require_lock_servers(settings));
  if (arguments.server_id >= settings.cluster.lock_servers.size()) {
    return make_error(EINVAL,
                      fmt::format("--id {} is out of range: the lock servers have ids 0 to {}",
                                  arguments.server_id, settings.cluster.lock_servers.size() - 1));
  }
  if (!settings.power_fence_command.empty()) {
    TRY(validate_power_fence_command(settings.power_fence_command));
  }
  const ClusterKey key = TRY(load_cluster_key(settings));
  const std::unique_ptr<MarkStore> mark_store = TRY(open_file_mark_store(
      settings.state_directory.empty() ? get_default_mark_directory() : settings.state_directory,
      settings.cluster, arguments.server_id));
  return run_as_daemon(settings, MetricsPortOffset::kLockServer, arguments.server_id, [&] {
    raise_server_priority(settings);
    EventLoop loop(key);
    loop.set_polling_duration(settings.polling_duration);
    LockServerOptions options = arguments.options;
    options.mark_store = mark_store.get();
    options.wait_for_stop_request = [&loop] { return wait_for_stop_signal(loop); };
    ClusterConfig config = settings.cluster;
    if (!settings.power_fence_command.empty()) {
      config.power_fence.power_off = [&](uint32_t node_id) {
        return run_power_fence_command(loop, settings.power_fence_command, std::to_string(node_id),
                                       settings.cluster.power_fence.timeout);
      };
    }
    return loop.run(run_lock_server(loop, config, arguments.server_id, options));
  });
}

}  // namespace

void add_lock_server_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("lock-server", "Serve locks and membership");
  Arguments& arguments = bind_command(command, exit_code, run_lock_server_command);
  command
      .add_option("--id", arguments.server_id, "This server's index in the list of lock servers")
      ->required();
  arguments.options.on_listening = notify_readiness;
  add_cluster_options(command, arguments.sources);
  add_setting_options(command, arguments.sources,
                      {"state_directory", "retired_lock_servers", "power_fence_command",
                       "power_fence_timeout", "polling", "metrics_address"});
  add_size_option(command, "--cache-size", arguments.options.max_value_bytes,
                  "Memory for cached page images (default: 512M)");
}

}  // namespace tandemfs
