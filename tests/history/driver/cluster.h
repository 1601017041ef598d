#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/file_descriptor.h"
#include "history/driver/network.h"
#include "history/driver/options.h"
#include "history/driver/process.h"

namespace tandemfs::history {

std::vector<Target> list_hosts(const DriverOptions& options);

// The daemons of one volume, each in its own network namespace, run through the command line only.
// Destruction kills them and detaches their mounts.
class Cluster {
 public:
  explicit Cluster(const DriverOptions& options) : options_(options) {}
  ~Cluster();

  // Creates the network, the key and the volume. Starts no daemon.
  Status create_volume();
  PrivateNetwork& get_network() { return *network_; }
  std::string get_mount_point(uint32_t node, uint32_t index = 0) const;
  std::vector<std::string> list_mount_points() const;
  std::string get_log_path(const std::string& name) const;

  // These three accept the target "all".
  void start_daemon(Target target);
  void kill_daemon(Target target);
  // Sends SIGTERM. Until kill_daemon, an exit with code 0 is expected.
  void request_stop(Target host);
  void signal_daemon(Target target, int signal_number);
  // Sends SIGKILL to the node process only, and not to its supervisor.
  Status kill_node_process(Target host);
  Command make_reload_command(Target host) const;

  // Returns each daemon that has exited without kill_daemon, with its exit code, and forgets it.
  std::map<Target, int> reap_exited_daemons();
  bool has_exited(Target host);
  // Whether the standby has fenced the host since the previous call for it.
  bool consume_host_fence(Target host) const;
  // The host of the block server that has served last.
  Target find_owner() const;
  uint64_t count_failovers() const;
  // Whether the host's most recent process has logged a critical error.
  bool has_logged_critical_error(Target host) const;
  // Returns the sanitizers' reports, and the logged errors that no injected fault can explain.
  std::vector<std::string> find_unexpected_log_lines() const;
  bool are_all_nodes_mounted() const;
  // Stops the nodes, the lock servers and the block server in turn with SIGTERM.
  Status stop_daemons();

  // A subcommand of the program, with the output in the log that is named after it.
  Command make_tool_command(std::vector<std::string> arguments) const;
  Status run_tool(std::vector<std::string> arguments, Time timeout) const;
  Status run_fsck() const;
  // Appends the output of `tandemfs status` to its log.
  void log_status() const;
  // Returns the fences that the lock servers have logged.
  std::vector<Fault> read_fences() const;
  // Makes each node log its counters. Requires that all have started.
  void log_node_counters();
  // Returns a lower bound of the counter's sum over all processes that have been nodes.
  uint64_t read_node_counter(const std::string& name) const;

 private:
  Status create_image() const;
  Status format_volume() const;
  Status attach_loop_devices();
  // The boot id and the host of each start of a block server.
  std::map<uint64_t, Target> read_boots() const;
  std::string get_host_path(Target host, const std::string& extension) const {
    return options_.directory / (format_target(host) + extension);
  }
  std::vector<Target> expand_target(Target target) const;
  std::string get_config_path() const { return options_.directory / "cluster.toml"; }
  std::string get_image_path() const { return options_.directory / "disk.img"; }

  const DriverOptions& options_;
  std::unique_ptr<PrivateNetwork> network_;
  std::vector<std::string> device_paths_;  // By the id of a block server's host, with a standby.
  std::vector<FileDescriptor> device_descriptors_;
  std::map<Target, Process> daemons_;
  // Where the output of each host's most recent process starts in its log.
  std::map<Target, std::streamoff> log_offsets_;
  std::set<Target> stopping_hosts_;
  // The messages that report the effects of kill_node_process.
  std::set<std::string> expected_errors_;
};

}  // namespace tandemfs::history
