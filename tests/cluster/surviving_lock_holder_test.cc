// Former holders of a file lock that the node does not kill.

#include <csignal>
#include <list>

#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using SurvivingLockHolderTest = ClusterTest;

// The lock's user may not signal the shell, so the node does not kill it.
TEST_F(SurvivingLockHolderTest, CloseDoesNotEndTheLossOfAnotherUsersLock) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user requires root";
  }
  start_cluster({.node_count = 2, .lease = kShortLease});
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
  EXPECT_FALSE(std::filesystem::exists(get_mount(1) / "stale"));
  EXPECT_EQ(run_command({"mkdir", get_mount(0) / "unrelated"}).exit_code, 0);
}

TEST_F(SurvivingLockHolderTest, RestartOfTheNodeProcessDoesNotEndTheLoss) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user requires root";
  }
  start_cluster({.node_count = 2, .lease = kShortLease});
  constexpr const char* kScript = R"sh(
exec 9>"$1/lock"
setpriv --reuid=5001 flock 9 && touch "$0/locked"
until [ -e "$0/lost" ]; do sleep 0.05; done
mkdir "$1/refused" || echo refused
exec 9>&-
touch "$0/closed"
cat
mkdir "$1/stale"
)sh";
  Subprocess holder({"sh", "-c", kScript, get_directory(), get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_directory() / "locked"); }));
  pause_process("node-0");
  EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
  signal_process("node-0", SIGCONT);
  write_file(get_directory() / "lost", "");
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_directory() / "closed"); }));
  crash_node_process("node-0");
  ASSERT_EQ(holder.wait_for_exit().output, "refused\n");
  EXPECT_FALSE(std::filesystem::exists(get_mount(1) / "stale"));
  EXPECT_EQ(run_command({"mkdir", get_mount(0) / "unrelated"}).exit_code, 0);
}

// The process that set the lock has exited, so the node's next process cannot identify the holder.
TEST_F(SurvivingLockHolderTest, CloseAfterANewMountDoesNotEndTheLoss) {
  start_cluster({.node_count = 2});
  const Path marker = get_directory() / "locked";
  for (const char* const lock_command :
       {"flock 9",
        R"py(python3 -c "import fcntl; fcntl.fcntl(9, fcntl.F_OFD_SETLKW, bytes(32))")py"}) {
    Subprocess holder(
        {"sh", "-c",
         R"(exec 9<>"$1/lock"; eval "$2" && touch "$0"; read line; exec 9>&-; mkdir "$1/stale")",
         marker, get_mount(0), lock_command});
    ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
    kill_processes({"node-0"});
    restart_processes();
    EXPECT_THAT(holder.wait_for_exit().error_output, testing::HasSubstr("Input/output error"));
    EXPECT_FALSE(std::filesystem::remove(get_mount(1) / "stale")) << lock_command;
  }
}

TEST_F(SurvivingLockHolderTest, LockerThatClosesBeforeTheNextMountIsKilled) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  constexpr const char* kScript = R"py(
import fcntl, os, sys, time
directory, mount, name, function, action = sys.argv[1:]
file = os.open(f"{mount}/{name}", os.O_RDWR | os.O_CREAT)
getattr(fcntl, function)(file, fcntl.LOCK_EX)
exec(action)
os.mkdir(f"{directory}/{name}.locked")
while not os.path.exists(f"{directory}/killed"):
    time.sleep(0.02)
os.closerange(3, 100)
os.mkdir(f"{directory}/{name}.closed")
sys.stdin.read()
os.mkdir(f"{mount}/{name}.written")
)py";
  // In the last case a mapping delays the release, as if the node had ended just after the close.
  const std::vector<CommandLine> cases = {
      {"flock", "flock", ""},
      {"lockf", "lockf", ""},
      {"unlocked", "flock", "fcntl.flock(file, fcntl.LOCK_UN)"},
      {"closed", "flock",
       "import ctypes; ctypes.CDLL(None).mmap(None, 1, 1, 2, file, None); os.close(file)"}};
  std::list<Subprocess> lockers;
  for (CommandLine command : cases) {
    command.insert(command.begin(), {"python3", "-c", kScript, get_directory(), get_mount(0)});
    lockers.emplace_back(command);
  }
  const auto have_all_markers = [&](const std::string& suffix) {
    return std::ranges::all_of(cases, [&](const CommandLine& arguments) {
      return std::filesystem::exists(get_directory() / (arguments[0] + suffix));
    });
  };
  ASSERT_TRUE(wait_until([&] { return have_all_markers(".locked"); }));
  kill_processes({"node-0"});
  write_file(get_directory() / "killed", "");
  ASSERT_TRUE(wait_until([&] { return have_all_markers(".closed"); }));
  restart_processes();
  std::vector<int> exit_codes;
  for (Subprocess& locker : lockers) {
    exit_codes.push_back(locker.wait_for_exit().exit_code);
  }
  EXPECT_THAT(exit_codes, testing::ElementsAre(128 + SIGKILL, 128 + SIGKILL, 0, 0));
}

TEST_F(SurvivingLockHolderTest, NewMountAcceptsOtherUsersOfAFileWithAProcessLock) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "reading another process's system call requires root";
  }
  start_cluster({.node_count = 2});
  const Path marker = get_directory() / "ready";
  Subprocess reader({"sh", "-c",
                     R"(exec 9<>"$1/lock"; touch "$0"; read line; exec 9>&-; mkdir "$1/valid")",
                     marker, get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
  // procfs shows the system call only of a blocked thread, so the lock is granted only then.
  constexpr const char* kScript = R"py(
import fcntl, os, sys, threading
other, file = (os.open(mount + "/lock", os.O_RDWR) for mount in sys.argv[2:])
fcntl.lockf(other, fcntl.LOCK_EX)
thread = threading.Thread(target=fcntl.lockf, args=(file, fcntl.LOCK_EX))
thread.start()
path = f"/proc/self/task/{thread.native_id}/syscall"
while open(path).read().split()[1:3] != [hex(file), hex(fcntl.F_SETLKW)]:
    pass
os.close(other)
thread.join()
os.mkdir(sys.argv[1])
sys.stdin.read()
)py";
  Subprocess holder({"python3", "-c", kScript, marker, get_mount(1), get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
  kill_processes({"node-0"});
  restart_processes();
  EXPECT_EQ(holder.wait_for_exit().exit_code, 128 + SIGKILL);
  EXPECT_EQ(reader.wait_for_exit().exit_code, 0);
}

// The disconnected mount cannot say which description has the lock.
TEST_F(SurvivingLockHolderTest, NewMountAcceptsOtherUsersOfAFileWithAFlock) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path marker = get_directory() / "ready";
  Subprocess reader({"sh", "-c",
                     R"(exec 9<>"$1/lock"; touch "$0"; read line; exec 9>&-; mkdir "$1/valid")",
                     marker, get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
  Subprocess holder(
      {"flock", "--no-fork", get_mount(0) / "lock", "sh", "-c", R"(: >"$0"; exec cat)", marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
  kill_processes({"node-0"});
  restart_processes();
  ASSERT_EQ(holder.wait_for_exit().exit_code, 128 + SIGKILL);
  EXPECT_KNOWN_BUG(716, reader.wait_for_exit().exit_code == 0);
}

// The end of a lease resets the description's signal and owner, so neither can identify a holder.
TEST_F(SurvivingLockHolderTest, NewMountRefusesAHolderThatHasUsedALease) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path marker = get_directory() / "ready";
  constexpr const char* kScript = R"sh(
exec 9>"$1/lock"
flock 9 && python3 -c '
from fcntl import *
fcntl(9, F_SETLEASE, F_WRLCK)
fcntl(9, F_SETLEASE, F_UNLCK)' && : >"$0"
read line
exec 9>&-
mkdir "$1/stale"
)sh";
  Subprocess holder({"sh", "-c", kScript, marker, get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  kill_processes({"node-0"});
  restart_processes();
  EXPECT_THAT(holder.wait_for_exit().error_output, testing::HasSubstr("Input/output error"));
  EXPECT_FALSE(std::filesystem::exists(get_mount(0) / "stale"));
}

// After a restart, the scan for holders runs while the node serves calls.
TEST_F(SurvivingLockHolderTest, ProcessThatReopensTheLockFileDuringTheScanIsUnaffected) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "duplicating another process's descriptor requires root";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "lock", "");
  const Path marker = get_directory() / "ready";
  // Closing an O_PATH descriptor sends no request, so the loop never waits for the node.
  constexpr const char* kScript = R"py(
import os, select, sys
descriptor = os.open(sys.argv[2] + "/lock", os.O_PATH)
os.mkdir(sys.argv[1])
while not select.select([0], [], [], 0)[0]:
    for number in range(100, 150):
        os.dup2(descriptor, number)
    for number in range(100, 150):
        os.close(number)
os.mkdir(sys.argv[2] + "/valid")
)py";
  Subprocess reader({"python3", "-c", kScript, marker, get_mount(0)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
  for (int round = 0; round < 2; ++round) {
    Subprocess holder({"flock", "--no-fork", get_mount(0) / "lock", "sh", "-c",
                       R"(: >"$0"; exec sleep 600)", marker});
    ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(marker); }));
    // The paused supervisor starts no successor in time.
    pause_process("supervisor-0");
    ASSERT_EQ(kill(std::stoi(read_file(get_directory() / "run" / "node-0.pid")), SIGKILL), 0);
    EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
    signal_process("supervisor-0", SIGCONT);
    EXPECT_EQ(holder.wait_for_exit().exit_code, 128 + SIGKILL);
  }
  EXPECT_EQ(reader.wait_for_exit().error_output, "");
  EXPECT_TRUE(std::filesystem::exists(get_mount(0) / "valid"));
}

class InheritedMappingTest : public ClusterTest, public testing::WithParamInterface<const char*> {};

TEST_P(InheritedMappingTest, ChildThatInheritedOnlyAnUnreadMappingCannotWrite) {
  start_cluster({.node_count = 2, .lease = kShortLease});
  write_file(get_mount(0) / "lock", "x");
  const Path marker = get_directory() / "locked";
  const std::string lock_script = R"py(
import fcntl, mmap, os, struct, sys
descriptor = os.open(sys.argv[2] + "/lock", os.O_RDWR)
if sys.argv[1] == "flock":
    fcntl.flock(descriptor, fcntl.LOCK_EX)
else:
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
)py";
  // mmap keeps a duplicate of the descriptor, which closerange closes too.
  const std::string holder_script = lock_script + R"py(
mapping = mmap.mmap(descriptor, 1, access=mmap.ACCESS_COPY)
os.closerange(3, 1024)
if os.fork() == 0:
    os.mkdir(sys.argv[3])
    sys.stdin.read()
    for _ in range(2):
        try:
            os.mkdir(sys.argv[2] + "/stale")
        except OSError as error:
            print(error.errno)
        mapping.close()
else:
    os.wait()
)py";
  Subprocess holder({"python3", "-c", holder_script, GetParam(), get_mount(0), marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  pause_process("node-0");
  EXPECT_EQ(run_command({"python3", "-c", lock_script, GetParam(), get_mount(1)}).exit_code, 0);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(holder.wait_for_exit().output, "5\n5\n");
  EXPECT_FALSE(std::filesystem::exists(get_mount(1) / "stale"));
  EXPECT_EQ(try_write_file(get_mount(0) / "unrelated", "x"), 0);
}

INSTANTIATE_TEST_SUITE_P(LockKinds, InheritedMappingTest, testing::Values("flock", "ofd"),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace tandemfs
