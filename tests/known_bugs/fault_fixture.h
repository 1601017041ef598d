#pragma once

// A cluster that a bug may leave hung or partly dead. Teardown kills its processes, which ends
// every blocked call, and then checks the logs and the crashed image.

#include <csignal>
#include <future>
#include <list>
#include <thread>

#include "cli/settings.h"
#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {

using namespace std::chrono_literals;

// A function that returns 0 or errno, and runs on a thread of its own.
using BackgroundCall = std::shared_future<int>;

inline constexpr int kStillBlocked = -1;
// Twice the longest stall that the failure of one process may cause.
inline constexpr std::chrono::seconds kHangTimeout = 6s;

// Returns kStillBlocked after `timeout`. Rethrows the call's exception.
int wait_for_result(const BackgroundCall& call, std::chrono::milliseconds timeout = kHangTimeout);

class FaultFixture : public ClusterTest {
 protected:
  void SetUp() override;
  void TearDown() override;

  // `function` may outlive the test's body, so it must not refer to local variables. It has its own
  // descriptor table, because a child process would block in closing a file of a hung mount.
  BackgroundCall start_call(std::function<int()> function);
  BackgroundCall start_read(const Path& path);
  BackgroundCall start_write(const Path& path);

  // Runs `prefix`, tandemfs, `arguments` and --config as the cluster's process `name`. The process
  // is unknown to restart_processes and stop_cluster.
  Subprocess& start_daemon(const std::string& name, const CommandLine& arguments,
                           const CommandLine& prefix = {});
  Subprocess& start_node(size_t node, CommandLine options = {}, const CommandLine& prefix = {});
  bool wait_for_log(const std::string& name, const std::string& text,
                    std::chrono::seconds timeout = 60s) const;
  bool wait_for_mount(size_t node, std::chrono::seconds timeout = 60s) const;
  void terminate_process(const std::string& name);
  void kill_cluster();

  pid_t get_process_id(const std::string& name) const;
  // `field` is a memory field of /proc/PID/status, such as VmHWM.
  uint64_t get_memory_bytes(const std::string& name, const std::string& field) const;
  size_t query_coordinator() const;
  ClusterConfig read_cluster_config() const;

 private:
  std::vector<BackgroundCall> calls_;
  std::list<Subprocess> daemons_;
};

std::string format_lock_servers_flag(const std::vector<Endpoint>& endpoints);

}  // namespace tandemfs
