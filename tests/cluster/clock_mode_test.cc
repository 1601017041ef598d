#include <sys/xattr.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class ClockModeTest : public FaultFixture {
 protected:
  // An idle connection sends pings too, but only a few in a second.
  bool does_each_stat_ping() {
    constexpr uint64_t kStatCount = 2000;
    const uint64_t initial_count = query_counter("node-0", "block.client.pings");
    for (uint64_t index = 0; index < kStatCount; ++index) {
      EXPECT_FALSE(std::filesystem::exists(get_mount(0) / "absent"));
    }
    return query_counter("node-0", "block.client.pings") - initial_count >= kStatCount;
  }

  nlohmann::json query_first_node() const { return query_status()["nodes"][0]; }

  ProcessResult run_cluster_up(const std::string& mode) const {
    return run_command(
        make_tandemfs_command({"cluster", "up", get_directory(), "--clock-mode", mode}));
  }
};

TEST_F(ClockModeTest, NewLocalClusterIsContinuous) {
  run_checked_command(make_tandemfs_command({"cluster", "up", get_directory(), "--nodes", "1"}));
  EXPECT_THAT(read_file(get_config_path()), HasSubstr("clock_mode = \"continuous\""));
  EXPECT_FALSE(does_each_stat_ping());
  EXPECT_EQ(query_first_node()["clock_mode"], "continuous");
  EXPECT_EQ(query_first_node()["relies_on_power_fence"], false);

  EXPECT_THAT(run_cluster_up("stoppable").error_output, HasSubstr("run cluster down first"));
  EXPECT_THAT(run_cluster_up("steady").error_output, HasSubstr("expected stoppable or continuous"));
  stop_cluster();
  ASSERT_EQ(run_cluster_up("stoppable").exit_code, 0);
  EXPECT_TRUE(does_each_stat_ping());
}

TEST_F(ClockModeTest, FixtureRunsTheDeployedDefault) {
  start_cluster({.node_count = 1});
  EXPECT_TRUE(does_each_stat_ping());
}

TEST_F(ClockModeTest, ConfigurationWithoutTheSettingStaysStoppable) {
  write_file(get_config_path(), "lease = '4s'\n");
  start_cluster({.node_count = 1});
  EXPECT_TRUE(does_each_stat_ping());
  EXPECT_EQ(query_first_node()["clock_mode"], "stoppable");
}

// Each of these calls starts with a request that resembles a later check of the previous call.
TEST_F(ClockModeTest, EachCallThatStartsAtADescriptorPings) {
  start_cluster({.node_count = 1, .clock_mode = "stoppable"});
  const FileDescriptor root = open_file(get_mount(0), O_DIRECTORY);
  const int directory = root.get();
  const std::vector<std::function<int()>> calls = {
      [&] { return get_errno(unlinkat(directory, "absent", 0)); },
      [&] { return get_errno(openat(directory, "absent", O_RDONLY | O_CLOEXEC)); },
      [&] { return get_errno(renameat(directory, "absent", directory, "target")); },
      [&] { return get_errno(fgetxattr(directory, "system.posix_acl_access", nullptr, 0)); }};
  constexpr uint64_t kCallCount = 100;
  for (size_t index = 0; index < calls.size(); ++index) {
    const uint64_t initial_count = query_counter("node-0", "block.client.pings");
    for (uint64_t count = 0; count < kCallCount; ++count) {
      ASSERT_THAT(calls[index](), testing::AnyOf(ENOENT, ENODATA)) << index;
    }
    EXPECT_GE(query_counter("node-0", "block.client.pings") - initial_count, kCallCount) << index;
  }
}

TEST_F(ClockModeTest, StatusNamesTheSettingWhilePingsLimitANode) {
  start_cluster({.node_count = 1, .clock_mode = "stoppable"});
  const auto has_hint = [&] { return !query_status()["hints"].empty(); };
  ASSERT_TRUE(wait_until([&] { return !has_hint(); }));
  std::string output;
  EXPECT_TRUE(wait_until([&] {
    // A slow block server makes the share independent of the machine's load.
    pause_process("block");
    const BackgroundCall call =
        start_call([path = get_mount(0)] { return access(path.c_str(), F_OK); });
    std::this_thread::sleep_for(400ms);
    signal_process("block", SIGCONT);
    call.wait();
    output = run_command(make_tandemfs_command({"status", "--config", get_config_path()})).output;
    return output.find("node 0 waits for pings") != std::string::npos;
  }));
  EXPECT_THAT(output, HasSubstr("set clock_mode = \"continuous\""));
  EXPECT_TRUE(wait_until([&] { return !has_hint(); }));
}

TEST_F(ClockModeTest, PowerFenceMakesANodeContinuous) {
  write_file(get_config_path(), "power_fence_command = ['/bin/true']\n");
  start_cluster({.node_count = 1});
  EXPECT_FALSE(does_each_stat_ping());
  EXPECT_TRUE(wait_until([&] { return query_first_node()["clock_mode"] == "continuous"; }));
  EXPECT_EQ(query_first_node()["relies_on_power_fence"], true);
}

// The record of a clean stop lists no node, but one may have been admitted after the backup.
TEST_F(ClockModeTest, RestoredVolumeAdmitsNobodyForOneLease) {
  write_file(get_config_path(), "lease = '5s'\nclock_mode = 'continuous'\n");
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  stop_cluster();
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  const auto start_time = std::chrono::steady_clock::now();
  restart_processes();
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 5s);
}

}  // namespace
}  // namespace tandemfs
