#include "cli/commands.h"
#include "cli/local/cluster.h"

namespace tandemfs {
namespace {

void add_up_command(CLI::App& cluster, int& exit_code) {
  CLI::App& command = *cluster.add_subcommand(
      "up", "Start a local cluster, or restart its dead processes, and wait until it is mounted");
  ClusterUpOptions& options = bind_command(command, exit_code, start_local_cluster);
  command.add_option("DIR", options.directory, "Holds the image, mounts, logs and pid files")
      ->required();
  add_setting_options(command, options.sources,
                      {"nodes", "mounts_per_node", "flush_latency", "lease", "disable", "polling",
                       "durability_mode", "log_size", "cache_size", "discard_delay",
                       "metrics_address", "clock_mode", "rename_ioctl", "buffered_writes"});
  command
      .add_option("--lock-servers", options.lock_server_count,
                  "Number of lock servers (default: 3)")
      ->check(CLI::Range(1U, kMaxLockServerCount));
  add_size_option(command, "--size", options.size_bytes, "Size of a new image (default: 1T)");
  add_size_option(command, "--journal-size", options.journal_bytes,
                  "Size of each journal of a new image (default: depends on the size)");
  command.footer("An option that is omitted keeps its value from the previous run in DIR.");
}

void add_down_command(CLI::App& cluster, int& exit_code) {
  CLI::App& command = *cluster.add_subcommand("down", "Unmount and stop a local cluster");
  std::string& directory = bind_command(command, exit_code, stop_local_cluster);
  command.add_option("DIR", directory, "The directory given to cluster up")
      ->check(CLI::ExistingDirectory)
      ->required();
}

}  // namespace

void add_cluster_command(CLI::App& app, int& exit_code) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a whole cluster on this machine");
  cluster.require_subcommand(1);
  add_up_command(cluster, exit_code);
  add_down_command(cluster, exit_code);
}

}  // namespace tandemfs
