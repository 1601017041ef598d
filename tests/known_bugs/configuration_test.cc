// The power fence.

#include <fmt/format.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class PowerFenceTest : public FaultFixture {
 protected:
  // `script` receives record_path as $0, and the node's id as $1.
  void configure_power_fence(const std::string& script) {
    write_file(record_path, "");
    write_file(get_config_path(),
               fmt::format("power_fence_command = ['/bin/sh', '-c', {:?}, {:?}]\n"
                           "power_fence_timeout = '3s'\n",
                           script, record_path.string()));
  }

  bool wait_for_record(const std::string& line, std::chrono::seconds timeout) const {
    return wait_until([&] { return read_file(record_path).find(line + "\n") != std::string::npos; },
                      timeout);
  }

  const Path record_path = get_directory() / "power-fence-calls";
};

TEST_F(PowerFenceTest, SparesANodeThatStoppedAfterTheLockServers) {
  configure_power_fence(R"(echo "$1" >>"$0")");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  Subprocess& node = start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  terminate_process("lock-0");
  terminate_process("node-1");
  const int exit_code = node.wait_for_exit().exit_code;
  stop_cluster();
  write_file(record_path, "");
  restart_processes();
  EXPECT_INTERMITTENT_BUG(77, !wait_for_record("1", kHangTimeout))
      << "node 1 had exited with " << exit_code;
}

TEST_F(PowerFenceTest, CommandEndsAtItsTimeoutAfterTheCoordinatorDied) {
  configure_power_fence(R"(echo started >>"$0"; sleep 5; echo finished >>"$0")");
  start_cluster({.node_count = 2, .lock_server_count = 1});
  kill_processes({"node-1"});
  ASSERT_TRUE(wait_for_record("started", 60s));
  kill_processes({"lock-0"});
  EXPECT_INTERMITTENT_BUG(77, !wait_for_record("finished", 10s));
}

}  // namespace
}  // namespace tandemfs
