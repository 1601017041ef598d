// The power fence can turn off a healthy machine.

#include "known_bugs/power_fence_fixture.h"

namespace tandemfs {
namespace {

using SpuriousPowerFenceTest = PowerFenceFixture;

// The lock server has received the node's final heartbeat, but does not store it.
TEST_F(SpuriousPowerFenceTest, NodeThatStoppedBeforeTheLastLockServerIsNotPoweredOff) {
  configure_power_fence(R"(echo "$1" >>"$0")", "lease = '4s'");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  write_file(get_mount(1) / "file", "data");
  terminate_process("block");
  terminate_process("node-1");
  terminate_process("lock-0");
  restart_processes();
  ASSERT_EQ(read_file(get_mount(0) / "file"), "data");
  EXPECT_KNOWN_BUG(77, read_file(record_path).find('1') == std::string::npos);
}

}  // namespace
}  // namespace tandemfs
