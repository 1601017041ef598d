#include <csignal>

#include "clients/shared_mappings.h"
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

// The lock's user may not signal the shell, so the node does not kill it.
TEST_F(HiddenLockHolderTest, CloseDoesNotEndTheLossOfAnotherUsersLock) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user requires root";
  }
  start_cluster({.node_count = 2});
  const Path marker = get_directory() / "locked";
  constexpr const char* kScript = R"sh(
exec 9>"$1/lock"
setpriv --reuid=5001 flock 9 && touch "$0"
cat
mkdir "$1/refused" || echo refused
exec 9>&-
mkdir "$1/stale"
)sh";
  Subprocess holder({"sh", "-c", kScript, marker, get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
  signal_process("node-0", SIGCONT);
  ASSERT_EQ(holder.wait_for_exit().output, "refused\n");
  EXPECT_INTERMITTENT_BUG(44, !std::filesystem::exists(get_mount(1) / "stale"));
}

TEST_F(HiddenLockHolderTest, ChildThatInheritedOnlyAnUnreadMappingCannotWrite) {
  start_cluster({.node_count = 2});
  write_file(get_mount(0) / "lock", "x");
  const Path marker = get_directory() / "locked";
  // mmap keeps a duplicate of the descriptor, which closerange closes too.
  constexpr const char* kScript = R"py(
import fcntl, mmap, os, sys
descriptor = os.open(sys.argv[2] + "/lock", os.O_RDONLY)
fcntl.flock(descriptor, fcntl.LOCK_EX)
mapping = mmap.mmap(descriptor, 1, access=mmap.ACCESS_COPY)
os.closerange(3, 1024)
if os.fork() == 0:
    os.mkdir(sys.argv[1])
    sys.stdin.read()
    os.mkdir(sys.argv[2] + "/stale")
else:
    os.wait()
)py";
  Subprocess holder({"python3", "-c", kScript, marker, get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
  signal_process("node-0", SIGCONT);
  holder.wait_for_exit();
  EXPECT_KNOWN_BUG(44, !std::filesystem::exists(get_mount(1) / "stale"));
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
