// A node exits with a failure and a reason if it cannot serve again, and only then.

#include <sys/mount.h>
#include <sys/resource.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class NodeExitTest : public FaultFixture {
 protected:
  // Returns node 1.
  Subprocess& start_cluster_with_child_node() {
    start_cluster({.node_count = 1, .lock_server_count = 1});
    Subprocess& node = start_node(1);
    EXPECT_TRUE(wait_for_mount(1));
    write_file(get_mount(1) / "file", "data");
    return node;
  }

  void expect_failure(Subprocess& node, const std::string& reason) {
    EXPECT_EQ(node.wait_for_exit(60s).exit_code, 1);
    EXPECT_THAT(read_log("node-1"), testing::HasSubstr(reason));
  }

  // Returns a call on node 1 that has waited while two of its processes were refused for `reason`.
  BackgroundCall expect_waiting_call(const std::string& reason) {
    const BackgroundCall call = start_write(get_mount(1) / "other");
    EXPECT_TRUE(wait_until([&] {
      const std::string log = read_log("node-1");
      return log.find(reason) != log.rfind(reason);
    }));
    EXPECT_EQ(wait_for_result(call, 0s), kStillBlocked);
    return call;
  }

  bool does_status_report_refusal() {
    const ProcessResult result =
        run_command(make_tandemfs_command({"status", "--config", get_config_path()}));
    return result.exit_code == 1 &&
           result.error_output.find("is mounted and is refused") != std::string::npos;
  }

  BackgroundCall restart_lock_server_with_another_lease() {
    kill_processes({"lock-0"});
    start_daemon("lock-0", {"lock-server", "--id", "0", "--lease", "3s"});
    const std::string reason = "it cannot rejoin: this process has a lease of 2000 ms";
    EXPECT_TRUE(wait_for_log("node-1", reason));
    return expect_waiting_call(reason);
  }
};

TEST_F(NodeExitTest, SwappedLockServersAreAFailure) {
  start_cluster({.node_count = 1});
  std::vector<Endpoint> endpoints = read_cluster_config().lock_servers;
  std::swap(endpoints[1], endpoints[2]);
  expect_failure(start_node(1, {format_lock_servers_flag(endpoints)}),
                 "the order must be the same");
  EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
}

TEST_F(NodeExitTest, AbortedFuseConnectionIsAFailure) {
  Subprocess& node = start_cluster_with_child_node();
  const FileDescriptor root = open_file(get_mount(1), O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(get_errno(umount2(get_mount(1).c_str(), MNT_FORCE)), EBUSY);
  expect_failure(node, "was aborted");
}

TEST_F(NodeExitTest, ForcedUnmountIsNoFailure) {
  Subprocess& node = start_cluster_with_child_node();
  ASSERT_EQ(get_errno(umount2(get_mount(1).c_str(), MNT_FORCE | MNT_DETACH)), 0);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
}

TEST_F(NodeExitTest, CallsWaitWhileAnotherProcessHasItsId) {
  start_cluster_with_child_node();
  pause_process("node-1");
  ASSERT_TRUE(wait_until_node_is_absent(1));
  std::filesystem::create_directory(get_mount(2));
  start_daemon("node-2", {"mount", get_mount(2), "--id", "1"});
  ASSERT_TRUE(wait_for_mount(2));
  signal_process("node-1", SIGCONT);
  const BackgroundCall call = expect_waiting_call("it cannot rejoin: node id 1 is in use");
  EXPECT_TRUE(wait_until([&] { return does_status_report_refusal(); }));
  write_file(get_mount(2) / "file", "new");
  terminate_process("node-2");
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_TRUE(wait_until([&] { return !does_status_report_refusal(); }));
  EXPECT_EQ(read_file(get_mount(1) / "file"), "new");
}

TEST_F(NodeExitTest, CallsWaitWhileTheLockServerHasAnotherLease) {
  start_cluster_with_child_node();
  const BackgroundCall call = restart_lock_server_with_another_lease();
  EXPECT_TRUE(wait_until([&] { return does_status_report_refusal(); }));
  kill_processes({"lock-0"});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(read_file(get_mount(1) / "file"), "data");
}

TEST_F(NodeExitTest, StopDuringFailedStartsUnmounts) {
  Subprocess& node = start_cluster_with_child_node();
  restart_lock_server_with_another_lease();
  node.send_signal(SIGTERM);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
  EXPECT_EQ(try_open(get_mount(1) / "file", O_RDONLY), ENOENT);
}

TEST_F(NodeExitTest, UnmountEndsFailedStarts) {
  Subprocess& node = start_cluster_with_child_node();
  restart_lock_server_with_another_lease();
  ASSERT_EQ(get_errno(umount2(get_mount(1).c_str(), MNT_FORCE | MNT_DETACH)), 0);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
}

TEST_F(NodeExitTest, FailedThreadStartIsRetried) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "data");
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  // RLIMIT_NPROC does not apply to root. This leaves no address space for a stack of 8 MiB.
  rlimit limit{get_memory_bytes("node-1", "VmSize") + 6 * kMebibyte, RLIM_INFINITY};
  ASSERT_EQ(prlimit(get_process_id("node-1"), RLIMIT_AS, &limit, nullptr), 0);
  // Node 1 passes each new size to its kernel on a thread.
  const BackgroundCall writer = start_call([this] {
    write_range(open_file(get_mount(0) / "file", O_WRONLY), 4, "more");
    return try_write_file(get_mount(0) / "file", "x");
  });
  ASSERT_TRUE(wait_for_log("node-1", "cannot start a thread"));
  limit.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(prlimit(get_process_id("node-1"), RLIMIT_AS, &limit, nullptr), 0);
  ASSERT_EQ(wait_for_result(writer, 60s), 0);
  EXPECT_EQ(read_file(get_mount(1) / "file"), "x");
}

}  // namespace
}  // namespace tandemfs
