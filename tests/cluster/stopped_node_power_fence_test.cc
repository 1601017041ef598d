// The power fence spares a machine whose stop only an earlier lock server process has heard.

#include "known_bugs/power_fence_fixture.h"

namespace tandemfs {
namespace {

using SpuriousPowerFenceTest = PowerFenceFixture;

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
  EXPECT_THAT(read_file(record_path), testing::Not(testing::HasSubstr("1")));
}

}  // namespace
}  // namespace tandemfs
