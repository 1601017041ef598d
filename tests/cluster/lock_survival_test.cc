// File locks and their waiters on real mounts, across a crash, a reload or a pause of their node.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

// Takes a lock of each kind, and reports the end of its standard input in the locked file.
constexpr const char* kLockScript = R"py(
import fcntl, mmap, os, struct, sys
path, marker, action = sys.argv[1:]
file = os.open(path, os.O_RDWR)
exec(action)
fcntl.flock(file, fcntl.LOCK_EX)
fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)
fcntl.fcntl(file, fcntl.F_OFD_SETLKW, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 1, 1, 0))
os.mkdir(marker)
sys.stdin.read()
os.pwrite(file, os.path.basename(marker).encode(), 0)
)py";
// Prints the number of those locks that are taken.
constexpr const char* kProbeScript = R"py(
import fcntl, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
def is_taken(function, *arguments):
    try:
        function(file, fcntl.LOCK_SH | fcntl.LOCK_NB, *arguments)
    except BlockingIOError:
        return True
    return False
print(is_taken(fcntl.flock) + is_taken(fcntl.lockf, 1, 0) + is_taken(fcntl.lockf, 1, 1))
)py";
constexpr const char* kMapFile =
    "mapping = mmap.mmap(file, 1, access=mmap.ACCESS_COPY); mapping[0]";

class LockSurvivalTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    start_cluster({.node_count = 2, .lock_server_count = 2, .volume_size = "1G"});
    write_file(get_mount(0) / "lock", "-");
  }

  std::unique_ptr<Subprocess> start_locker(size_t node, const std::string& name,
                                           const std::string& action = "") const {
    return std::make_unique<Subprocess>(CommandLine{
        "python3", "-c", kLockScript, get_mount(node) / "lock", get_directory() / name, action});
  }
  bool has_locked(const std::string& name) const { return exists(get_directory() / name); }
  std::unique_ptr<Subprocess> start_waiter(size_t node, const std::string& name) {
    const auto count_waits = [this] {
      return query_counter("lock-0", "lock.server.file_lock_waits") +
             query_counter("lock-1", "lock.server.file_lock_waits");
    };
    const uint64_t wait_count = count_waits();
    auto waiter = start_locker(node, name);
    EXPECT_TRUE(wait_until([&] { return count_waits() > wait_count; }));
    return waiter;
  }
  std::string count_taken_locks(size_t node) const {
    return run_command({"python3", "-c", kProbeScript, get_mount(node) / "lock"}).output;
  }
  void reload_node() const {
    run_checked_command(
        make_tandemfs_command({"reload", std::to_string(get_process_id("supervisor-0"))}));
  }

  // A holder on node 0 has a waiter on each node.
  void expect_locks_survive(const std::string& action, const std::function<void()>& inject_fault) {
    const auto holder = start_locker(0, "h", action);
    ASSERT_TRUE(wait_until([&] { return has_locked("h"); }));
    const std::array waiters = {start_waiter(0, "0"), start_waiter(1, "1")};
    for (int fault_count = 0; fault_count < 2; ++fault_count) {
      inject_fault();
      EXPECT_EQ(count_taken_locks(0), "3\n");
      EXPECT_EQ(count_taken_locks(1), "3\n");
      ASSERT_FALSE(has_locked("0") || has_locked("1"));
    }
    EXPECT_EQ(holder->wait_for_exit(60s).exit_code, 0);
    ASSERT_TRUE(wait_until([&] { return has_locked("0") || has_locked("1"); }));
    EXPECT_EQ(read_file(get_mount(1) / "lock"), "h");
    const size_t first_index = has_locked("0") ? 0 : 1;
    EXPECT_EQ(waiters[first_index]->wait_for_exit(60s).exit_code, 0);
    EXPECT_EQ(waiters[1 - first_index]->wait_for_exit(60s).exit_code, 0);
    EXPECT_EQ(count_taken_locks(1), "0\n");
  }
};

TEST_F(LockSurvivalTest, CrashOfTheNodeProcess) {
  expect_locks_survive("", [this] { crash_node_process("node-0"); });
}

TEST_F(LockSurvivalTest, CrashAfterAMapping) {
  expect_locks_survive(kMapFile, [this] { crash_node_process("node-0"); });
}

// The later processes fail the other calls that they inherit.
TEST_F(LockSurvivalTest, CrashLoop) {
  expect_locks_survive("", [this] {
    for (int crash_count = 0; crash_count < 3; ++crash_count) {
      crash_node_process("node-0", SIGALRM);
      wait_for_result(start_read(get_mount(0) / "lock"), 60s);
    }
  });
}

TEST_F(LockSurvivalTest, Reload) {
  expect_locks_survive("", [this] { reload_node(); });
}

TEST_F(LockSurvivalTest, ReloadAfterAMapping) {
  expect_locks_survive(kMapFile, [this] { reload_node(); });
}

TEST_F(LockSurvivalTest, PauseBeyondTheLease) {
  expect_locks_survive("", [this] {
    pause_process("node-0");
    EXPECT_TRUE(wait_until_node_is_absent(0));
    EXPECT_EQ(count_taken_locks(1), "3\n");
    signal_process("node-0", SIGCONT);
  });
}

TEST_F(LockSurvivalTest, NextMountKillsAHolderThatHasSurvivedACrash) {
  const auto holder = start_locker(0, "h");
  ASSERT_TRUE(wait_until([&] { return has_locked("h"); }));
  crash_node_process("node-0");
  EXPECT_EQ(count_taken_locks(0), "3\n");
  // The successor deletes its predecessor's list of holders meanwhile.
  crash_node_process("node-0");
  EXPECT_EQ(count_taken_locks(0), "3\n");
  kill_processes({"node-0"});
  restart_processes();
  EXPECT_EQ(holder->wait_for_exit(60s).exit_code, 128 + SIGKILL);
  EXPECT_EQ(count_taken_locks(1), "0\n");
}

}  // namespace
}  // namespace tandemfs
