// The power fence's command, run by real lock servers.

#include <fmt/format.h>
#include <sys/file.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class PowerFenceTest : public FaultFixture {
 protected:
  // `script` receives record_path as $0, and the node's id as $1.
  void configure_power_fence(const std::string& script, const std::string& settings) {
    write_file(record_path, "");
    write_file(get_config_path(),
               fmt::format("power_fence_command = ['/bin/sh', '-c', {:?}, {:?}]\n{}\n", script,
                           record_path.string(), settings));
  }

  const Path record_path = get_directory() / "power-fence-calls";
};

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

TEST_F(PowerFenceTest, CommandDiesWithTheCoordinator) {
  configure_power_fence(R"(flock "$0" sh -c 'echo started >>"$0"; sleep 100' "$0" & wait)",
                        "power_fence_timeout = '600s'");
  start_cluster({.node_count = 2, .lock_server_count = 1});
  kill_processes({"node-1"});
  ASSERT_TRUE(wait_until([&] { return !read_file(record_path).empty(); }));
  const FileDescriptor record = open_file(record_path, O_RDONLY);
  ASSERT_NE(flock(record.get(), LOCK_EX | LOCK_NB), 0);
  kill_processes({"lock-0"});
  EXPECT_TRUE(wait_until([&] { return flock(record.get(), LOCK_EX | LOCK_NB) == 0; }, 30s));
}

}  // namespace
}  // namespace tandemfs
