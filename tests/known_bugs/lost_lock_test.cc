#include <csignal>

#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using ExpiredLockTest = ClusterTest;
using HiddenLockHolderTest = ClusterTest;

TEST_F(ExpiredLockTest, UncontendedLockSurvivesAShardMoveDuringAFence) {
  start_cluster({.node_count = 2, .lock_server_count = 2});
  const Path marker = get_directory() / "locked";
  Subprocess holder({"flock", get_mount(0) / "lock", "sh", "-c", R"(touch "$0"; cat)", marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  ASSERT_TRUE(wait_until_node_is_absent(0));
  std::vector<std::unique_ptr<Subprocess>> servers;
  for (const std::string id : {"0", "1"}) {
    signal_process("lock-" + id, SIGTERM);
    wait_for_process_exit("lock-" + id);
    servers.push_back(std::make_unique<Subprocess>(make_tandemfs_command(
        {"lock-server", "--id", id, "--config", get_config_path(), "--metrics-address", "off"})));
    write_file(get_mount(1) / id, "served");
  }
  signal_process("node-0", SIGCONT);
  ASSERT_EQ(read_file(get_mount(0) / "1"), "served");
  const int exit_code = holder.wait_for_exit().exit_code;
  servers.clear();
  restart_processes();
  ASSERT_THAT(exit_code, testing::AnyOf(0, 128 + SIGKILL));
  EXPECT_KNOWN_BUG(24, exit_code == 0);
}

TEST_F(HiddenLockHolderTest, CloseDoesNotEndTheLossOutsideThePidNamespace) {
  if (run_command({"unshare", "--pid", "--fork", "true"}).exit_code != 0) {
    GTEST_SKIP() << "creating a PID namespace requires root";
  }
  start_cluster({.node_count = 1});
  const Path mount = get_directory() / "contained";
  std::filesystem::create_directory(mount);
  constexpr const char* kScript = R"sh(
other=$1; shift
timeout --signal=KILL 120 unshare --pid --fork --kill-child "$@" &
until mountpoint -q "$0"; do sleep 0.05; done
exec 9>"$0/lock"
flock 9 && kill -STOP -$! && flock "$other/lock" sh -c "kill -CONT -$!"
mkdir "$0/refused" || echo refused
exec 9>&-
mkdir "$0/stale"
umount --lazy "$0" && wait $!
)sh";
  CommandLine command =
      make_tandemfs_command({"mount", mount, "--config", get_config_path(), "--id", "7"});
  command.insert(command.begin(), {"sh", "-c", kScript, mount, get_mount(0)});
  ASSERT_EQ(Subprocess(command).wait_for_exit(std::chrono::seconds(150)).output, "refused\n");
  EXPECT_INTERMITTENT_BUG(44, !std::filesystem::exists(get_mount(0) / "stale"));
}

// The process that set the lock has exited, so the node's next process cannot identify the holder.
TEST_F(HiddenLockHolderTest, CloseDoesNotEndTheLossOfAnUnidentifiedHolder) {
  start_cluster({.node_count = 2});
  const Path marker = get_directory() / "locked";
  Subprocess holder({"sh", "-c",
                     R"(exec 9>"$1/lock"; flock 9 && touch "$0"; cat; exec 9>&-; mkdir "$1/stale")",
                     marker, get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  kill_processes({"node-0"});
  restart_processes();
  holder.wait_for_exit();
  EXPECT_KNOWN_BUG(60, !std::filesystem::exists(get_mount(1) / "stale"));
}

}  // namespace
}  // namespace tandemfs
