#include <csignal>

#include "clients/shared_mappings.h"
#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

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
  ASSERT_THAT(exit_code, testing::AnyOf(0, 128 + SIGKILL));
  EXPECT_KNOWN_BUG(24, exit_code == 0);
}

// The kernel reports the refused write-back to the file's next caller.
TEST_F(ExpiredLockTest, DiscardedPageOfAKilledHolderFailsNoLaterReader) {
  start_cluster({.node_count = 2, .allows_shared_mappings = true});
  if (!supports_shared_mappings(get_mount(0))) {
    GTEST_SKIP() << "shared mappings need Linux 6.6";
  }
  write_file(get_mount(0) / "data", "valid");
  const Path marker = get_directory() / "locked";
  constexpr const char* kScript = R"py(
import mmap, os, sys
descriptor = os.open(sys.argv[2], os.O_RDWR)
mapping = mmap.mmap(descriptor, 1)
os.closerange(descriptor, 1024)
mapping[0] = 1
os.mkdir(sys.argv[1])
sys.stdin.read()
)py";
  Subprocess holder({"flock", "--no-fork", get_mount(0) / "lock", "python3", "-c", kScript, marker,
                     get_mount(0) / "data"});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
  signal_process("node-0", SIGCONT);
  get_status(get_mount(0) / "lock");
  ASSERT_EQ(holder.wait_for_exit().exit_code, 128 + SIGKILL);
  EXPECT_INTERMITTENT_BUG(30, run_command({"cat", get_mount(0) / "data"}).exit_code == 0);
}

}  // namespace
}  // namespace tandemfs
