#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using ExpiredLockTest = ClusterTest;

TEST_F(ExpiredLockTest, UncontendedLockSurvivesALockServerCrashDuringAFence) {
  start_cluster({.node_count = 2, .lock_server_count = 2});
  const Path marker = get_directory() / "locked";
  Subprocess holder({"flock", get_mount(0) / "lock", "sh", "-c", R"(touch "$0"; cat)", marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  ASSERT_TRUE(wait_until_node_is_absent(0));
  kill_processes({"lock-0", "lock-1"});
  std::vector<std::unique_ptr<Subprocess>> servers;
  for (const std::string id : {"0", "1"}) {
    servers.push_back(std::make_unique<Subprocess>(make_tandemfs_command(
        {"lock-server", "--id", id, "--config", get_config_path(), "--metrics-address", "off"})));
  }
  write_file(get_mount(1) / "1", "served");
  signal_process("node-0", SIGCONT);
  ASSERT_EQ(read_file(get_mount(0) / "1"), "served");
  const int exit_code = holder.wait_for_exit().exit_code;
  servers.clear();
  restart_processes();
  EXPECT_EQ(exit_code, 0);
}

}  // namespace
}  // namespace tandemfs
