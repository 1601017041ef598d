// The power fence's command, run by real lock servers.

#include "known_bugs/power_fence_fixture.h"

namespace tandemfs {
namespace {

using PowerFenceTest = PowerFenceFixture;

// The parameter is whether the node has given up its admission before it is stopped.
class LateUnmountTest : public PowerFenceTest, public testing::WithParamInterface<bool> {};

TEST_P(LateUnmountTest, PowerFenceSparesANodeThatStoppedAfterTheLockServers) {
  configure_power_fence(R"(echo "$1" >>"$0")", "lease = '4s'");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  start_node(1);
  start_node(2);
  ASSERT_TRUE(wait_for_mount(1));
  ASSERT_TRUE(wait_for_mount(2));
  write_file(get_mount(1) / "file", "data");
  terminate_process("lock-0");
  if (GetParam()) {
    ASSERT_TRUE(wait_for_log("node-1", "stalls its operations"));
  }
  terminate_process("node-1");
  kill_processes({"node-0", "node-2"});
  terminate_process("block");
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / "file"), "data");
  EXPECT_THAT(read_file(record_path), testing::HasSubstr("2"));
  EXPECT_THAT(read_file(record_path), testing::Not(testing::HasSubstr("1")));
}

INSTANTIATE_TEST_SUITE_P(Abandonment, LateUnmountTest, testing::Bool());

// Node 1 has exited and node 2 is only paused, but neither has changed anything outside its
// machine.
TEST_F(PowerFenceTest, NodeThatStoppedWhileAllServersWereDownIsTreatedAsAFrozenOne) {
  configure_power_fence(R"(echo "$1" >>"$0")", "");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  for (const size_t node : {1, 2}) {
    start_node(node);
    ASSERT_TRUE(wait_for_mount(node));
    write_file(get_mount(node) / std::to_string(node), "data");
  }
  terminate_process("lock-0");
  terminate_process("block");
  terminate_process("node-1");
  pause_process("node-2");
  restart_processes();
  for (const char* node : {"1", "2"}) {
    EXPECT_EQ(read_file(get_mount(0) / node), "data");
    EXPECT_THAT(read_file(record_path), testing::HasSubstr(node));
  }
}

TEST_F(PowerFenceTest, SparesANodeThatStoppedWhileOnlyTheBlockServerWasDown) {
  configure_power_fence(R"(echo "$1" >>"$0")", "lease = '4s'");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  write_file(get_mount(1) / "file", "data");
  terminate_process("block");
  terminate_process("node-1");
  restart_processes();
  ASSERT_EQ(read_file(get_mount(0) / "file"), "data");
  EXPECT_EQ(read_file(record_path), "");
}

TEST_F(PowerFenceTest, RefusedMountHidesNoStopOfTheNodeWithItsId) {
  configure_power_fence(R"(echo "$1" >>"$0")", "lease = '4s'");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  write_file(get_mount(1) / "file", "data");
  std::filesystem::create_directory(get_mount(2));
  const ProcessResult refusal = run_command(
      make_tandemfs_command({"mount", "--config", get_config_path(), "--id", "1", get_mount(2)}));
  ASSERT_THAT(refusal.error_output, testing::HasSubstr("in use"));
  terminate_process("block");
  terminate_process("node-1");
  restart_processes();
  ASSERT_EQ(read_file(get_mount(0) / "file"), "data");
  EXPECT_EQ(read_file(record_path), "");
}

TEST_F(PowerFenceTest, CommandTimesOutWhileItsCoordinatorIsPaused) {
  ASSERT_NO_FATAL_FAILURE(start_hanging_command("power_fence_timeout = '2s'"));
  pause_process("lock-0");
  EXPECT_TRUE(wait_until([&] { return !is_command_running(); }, kHangTimeout));
}

TEST_F(PowerFenceTest, CommandDiesWithTheCoordinator) {
  ASSERT_NO_FATAL_FAILURE(start_hanging_command("power_fence_timeout = '600s'"));
  kill_processes({"lock-0"});
  EXPECT_TRUE(wait_until([&] { return !is_command_running(); }, 30s));
}

TEST_F(PowerFenceTest, CommandWithItsOwnProcessGroupDiesWithTheCoordinator) {
  ASSERT_NO_FATAL_FAILURE(
      start_hanging_command("power_fence_timeout = '600s'", "'/usr/bin/timeout', '600', "));
  kill_processes({"lock-0"});
  EXPECT_TRUE(wait_until([&] { return !is_command_running(); }, 30s));
}

// The command's first step kills the coordinator, before timeout(1) starts another process group.
TEST_F(PowerFenceTest, CommandDiesWithACoordinatorThatHasJustStartedIt) {
  constexpr const char* kScript = R"(
exec 9>>"$0"
flock 9 && echo started >&9 && kill -KILL $PPID
exec timeout 600 sh -c 'for i in $(seq 100); do [ -e "$0" ] && sleep 1; done' "$0")";
  configure_power_fence(kScript, "power_fence_timeout = '600s'");
  start_cluster({.node_count = 2, .lock_server_count = 1});
  kill_processes({"node-1"});
  wait_for_process_exit("lock-0");
  ASSERT_EQ(read_file(record_path), "started\n");
  EXPECT_TRUE(wait_until([&] { return !is_command_running(); }, 30s));
}

}  // namespace
}  // namespace tandemfs
