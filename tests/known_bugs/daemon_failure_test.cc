// A daemon ends, or fails without ending.

#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <boost/scope_exit.hpp>

#include "cluster/mapping_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::AnyOf;

pid_t get_first_child_id(pid_t process_id) {
  return std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", process_id)));
}

class DaemonFailureTest : public FaultFixture {
 protected:
  // A supervisor restarts a node that exits.
  bool wait_until_node_serves_or_exits() {
    return wait_until(
        [&] {
          return !is_process_running("node-0") ||
                 wait_for_result(start_write(get_mount(0) / "file")) == 0;
        },
        kHangTimeout);
  }
};

// Postfix bounces a message after ENOTCONN.
TEST_F(DaemonFailureTest, CallWaitsForTheRestartOfADeadDaemon) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  kill_processes({"node-0"});
  const int result = wait_for_result(start_write(get_mount(0) / "file"));
  ASSERT_THAT(result, AnyOf(0, kStillBlocked, ENOTCONN, ECONNABORTED));
  EXPECT_INTERMITTENT_BUG(7, result == 0 || result == kStillBlocked) << "errno: " << result;
}

TEST_F(DaemonFailureTest, MountPointOfAStoppedNodeAcceptsNoFile) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  terminate_process("node-0");
  EXPECT_KNOWN_BUG(7, try_write_file(get_mount(0) / "file", "data") != 0);
}

// Shows only on kernels whose page invalidation is not killable, such as Debian's 6.12.
TEST_F(DaemonFailureTest, KillOfAllProcessesOfANodeLeavesNoCallerBlocked) {
  utsname system{};
  uname(&system);
  if (strverscmp(system.release, "6.6") < 0) {
    GTEST_SKIP() << "shared mappings need Linux 6.6";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1, .allows_shared_mappings = true});
  const pid_t notifier_id = get_first_child_id(get_process_id("node-0"));
  const pid_t watchdog_id = get_first_child_id(notifier_id);
  write_file(get_mount(0) / "file", std::string(kPageBytes, 'x'));
  const FileDescriptor file = open_file(get_mount(0) / "file", O_RDWR);
  const Mapping mapping(file, kPageBytes);
  // Aborts the FUSE connection, which ends the notifier and every blocked call.
  BOOST_SCOPE_EXIT_ALL(&) { umount2(get_mount(0).c_str(), MNT_FORCE | MNT_DETACH); };
  mapping.store(0, "dirty");
  // At the lease's end the notifier drops the page, and waits in the kernel for its write.
  pause_process("node-0");
  ASSERT_TRUE(wait_until_node_is_absent(0));
  ASSERT_EQ(kill(watchdog_id, SIGKILL), 0);
  ASSERT_EQ(kill(notifier_id, SIGKILL), 0);
  kill_processes({"node-0"});
  const int result = wait_for_result(start_write(get_mount(0) / "other"));
  EXPECT_INTERMITTENT_BUG(67, result != kStillBlocked);
}

// Restart=on-failure restarts only a node with a nonzero exit code.
TEST_F(DaemonFailureTest, AbortedFuseConnectionGivesANonzeroExitCode) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  Subprocess& node = start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  const FileDescriptor root = open_file(get_mount(1), O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(get_errno(umount2(get_mount(1).c_str(), MNT_FORCE)), EBUSY);
  const int exit_code = node.wait_for_exit(60s).exit_code;
  ASSERT_THAT(exit_code, AnyOf(0, 1));
  EXPECT_INTERMITTENT_BUG(38, exit_code != 0);
}

TEST_F(DaemonFailureTest, NodeServesOrExitsAfterItsIdWasReused) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "data");
  pause_process("node-0");
  ASSERT_TRUE(wait_until_node_is_absent(0));
  std::filesystem::create_directory(get_mount(2));
  start_daemon("node-2", {"mount", get_mount(2), "--id", "0"});
  ASSERT_TRUE(wait_for_mount(2));
  signal_process("node-0", SIGCONT);
  wait_for_result(start_write(get_mount(0) / "file"));  // Returns once the rejoin is refused.
  terminate_process("node-2");
  EXPECT_INTERMITTENT_BUG(39, wait_until_node_serves_or_exits());
}

TEST_F(DaemonFailureTest, NodeServesOrExitsAfterALockServerHadAnotherLease) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  kill_processes({"lock-0"});
  start_daemon("lock-0", {"lock-server", "--id", "0", "--lease", "3s"});
  ASSERT_TRUE(wait_for_log("node-0", "and rejoins"));
  wait_for_result(start_write(get_mount(0) / "file"));  // Returns once the rejoin is refused.
  kill_processes({"lock-0"});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  EXPECT_INTERMITTENT_BUG(39, wait_until_node_serves_or_exits());
}

TEST_F(DaemonFailureTest, NodeSurvivesAFailedThreadStart) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "data");
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  // RLIMIT_NPROC does not apply to root. This leaves no address space for a stack of 8 MiB.
  const rlimit limit{get_memory_bytes("node-1", "VmSize") + 6 * kMebibyte, RLIM_INFINITY};
  const rlimit core_limit{};
  ASSERT_EQ(prlimit(get_process_id("node-1"), RLIMIT_CORE, &core_limit, nullptr), 0);
  ASSERT_EQ(prlimit(get_process_id("node-1"), RLIMIT_AS, &limit, nullptr), 0);
  // Node 1 passes each new size to its kernel on a thread.
  write_range(open_file(get_mount(0) / "file", O_WRONLY), 4, "more");
  write_file(get_mount(0) / "file", "");
  const bool has_aborted = wait_for_log("node-1", "terminate called", kHangTimeout);
  const std::string log = read_log("node-1");
  write_file(get_directory() / "log/node-1.log", "");  // Teardown rejects a log with an abort.
  EXPECT_INTERMITTENT_BUG(39, !has_aborted) << log.substr(log.find("terminate called"));
}

TEST_F(DaemonFailureTest, ListingNeedsNoSpaceForATemporaryFile) {
  constexpr size_t kNameCount = 5000;
  start_cluster({.node_count = 1, .lock_server_count = 1});
  // Stands for a full /tmp: the node's writes beyond 64 KiB of a local file fail.
  start_node(1, {}, {"env", "--ignore-signal=XFSZ", "prlimit", "--fsize=65536"});
  ASSERT_TRUE(wait_for_mount(1));
  for (size_t index = 0; index < kNameCount; ++index) {
    write_file(get_mount(0) / fmt::format("{:0250}", index), "");
  }
  ASSERT_EQ(list_names(get_mount(0)).size(), kNameCount);
  std::error_code error;
  const std::filesystem::directory_iterator stream(get_mount(1), error);
  ASSERT_THAT(error.value(), AnyOf(0, EIO));
  EXPECT_KNOWN_BUG(39, !error);
}

TEST_F(DaemonFailureTest, StatusFailsWithoutABlockServer) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const CommandLine command = make_tandemfs_command({"status", "--config", get_config_path()});
  run_checked_command(command);
  kill_processes({"block"});
  EXPECT_INTERMITTENT_BUG(
      27, wait_until([&] { return run_command(command).exit_code != 0; }, kHangTimeout));
}

}  // namespace
}  // namespace tandemfs
