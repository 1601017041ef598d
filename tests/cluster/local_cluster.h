#pragma once

// A GoogleTest fixture around `tandemfs cluster up`: real processes and real mounts in a temporary
// directory. Every test ends with `cluster down`, a check of the logs, and fsck.
//
// Environment:
//   TANDEMFS_TEST_FULL_SIZE   if set, the tests use their full sizes.
//   TANDEMFS_TEST_KEEP_FILES  if set, the image and logs are not deleted.
//   TANDEMFS_TEST_TIMEOUT     seconds after which the cluster of a test that hangs is stopped.

#include <gmock/gmock.h>

#include <csignal>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "base/bytes.h"
#include "cluster/file_helpers.h"
#include "cluster/subprocess.h"

namespace tandemfs {

uint64_t select_size(uint64_t default_size, uint64_t full_size);

// Prefixes `arguments` with the path of the tandemfs program.
CommandLine make_tandemfs_command(CommandLine arguments);

// Throws, with the command's output, unless it exits with status 0.
ProcessResult run_checked_command(const CommandLine& command);

struct ClusterShape {
  uint64_t node_count = 3;
  uint64_t lock_server_count = 3;
  std::string volume_size = "64G";
  uint64_t mounts_per_node = 1;
  bool serves_rename_ioctl = false;
  std::string clock_mode;  // Empty for the default.
  bool buffers_writes = false;
  std::string lease;  // Empty for the default.
};

// For a test that waits 15 leases for the file locks of a silent node.
inline constexpr const char* kShortLease = "1s";

class ClusterTest : public testing::Test {
 protected:
  ClusterTest();
  void TearDown() override;

  void start_cluster(const ClusterShape& shape);
  // Starts whichever processes are dead.
  void restart_processes();
  void stop_cluster();

  // The processes that should be running: "block", "lock-K" and "node-N".
  std::vector<std::string> list_process_names() const;
  // Sends SIGKILL to all of them, and then waits for their exit. A node's supervisor is killed too,
  // as by a crash of the machine.
  void kill_processes(const std::vector<std::string>& names);
  // Sends the signal to the node's process alone, and waits until its supervisor has replaced it.
  void crash_node_process(const std::string& name, int signal_number = SIGKILL);
  // A process that exits without this call, or kill_processes, fails the test.
  void wait_for_process_exit(const std::string& name);
  void pause_process(const std::string& name);
  void signal_process(const std::string& name, int signal_number);
  std::optional<std::string> find_supervisor_name(const std::string& name) const;
  bool is_process_running(const std::string& name) const;
  std::string read_log(const std::string& name) const;
  // Returns a counter of base/counter.h.
  uint64_t query_counter(const std::string& name, const std::string& counter);

  // The output of `tandemfs status --json`.
  nlohmann::json query_status() const;
  // Waits until the node has been expelled and its journal replayed.
  bool wait_until_node_is_absent(size_t node) const;

  CommandLine make_bench_command(const CommandLine& options) const;
  // Expects a run without errors and mismatches, and returns its JSON report.
  static nlohmann::json check_bench_result(const ProcessResult& result);
  nlohmann::json run_bench(const CommandLine& options) const;

  ProcessResult run_fsck() const;

  const Path& get_directory() const { return directory_; }
  Path get_mount(size_t node) const { return directory_ / "mnt" / std::to_string(node); }
  Path get_image_path() const { return directory_ / "disk.img"; }
  Path get_config_path() const { return directory_ / "cluster.toml"; }

 private:
  pid_t read_process_id(const std::string& name) const;
  void check_logs() const;

  Path directory_;
  ClusterShape shape_;
  std::set<pid_t> ended_process_ids_;
  std::unique_ptr<Subprocess> cleanup_process_;
};

}  // namespace tandemfs
