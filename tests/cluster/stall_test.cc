// How long a call waits for another node.

#include "known_bugs/fault_fixture.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;

constexpr auto kMaxStall = 3s;

using StallTest = FaultFixture;

TEST_F(StallTest, SlowNodeStallsOthersNoLongerThanADeadOne) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  fs::create_directories(get_mount(0) / "a/b/c/d");
  write_file(get_mount(0) / "a/b/c/d/file", "data");
  signal_process("node-0", SIGSTOP);
  const auto start_time = steady_clock::now();
  const BackgroundCall call = start_write(get_mount(1) / "a/b/c/d/file");
  // Node 0 runs often enough to renew its lease, and too briefly to release all its locks.
  while (wait_for_result(call, 800ms) == kStillBlocked &&
         steady_clock::now() < start_time + kHangTimeout) {
    signal_process("node-0", SIGCONT);
    std::this_thread::sleep_for(200us);
    signal_process("node-0", SIGSTOP);
  }
  const auto stall = steady_clock::now() - start_time;
  signal_process("node-0", SIGCONT);
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_LE(stall, kMaxStall) << stall / 1ms << " ms";
}

TEST_F(StallTest, NodeBehindASlowLinkStallsOthersNoLongerThanADeadOne) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Endpoint server = read_cluster_config().lock_servers.front();
  TcpProxy proxy({server.host, 0}, server);
  start_node(1, {format_lock_servers_flag({proxy.get_endpoint()})});
  ASSERT_TRUE(wait_for_mount(1));
  const Path directory = "a/b/c/d/e/f/g/h/i/j/k/l";
  fs::create_directories(get_mount(1) / directory);
  proxy.set_delay(100ms);
  const auto start_time = steady_clock::now();
  ASSERT_EQ(wait_for_result(start_write(get_mount(0) / directory / "file"), 60s), 0);
  const auto stall = steady_clock::now() - start_time;
  RecordProperty("stall_ms", static_cast<int>(stall / 1ms));
  EXPECT_LE(stall, kMaxStall) << stall / 1ms << " ms";
}

TEST_F(StallTest, StoppingNodeStillFollowsADirectoryMove) {
  write_file(get_config_path(), "lease = '60s'\n");
  start_cluster({.node_count = 3, .lock_server_count = 1});
  for (const char* directory : {"source/moved", "target", "other"}) {
    fs::create_directories(get_mount(0) / directory);
  }
  write_file(get_mount(0) / "other/held", "");
  const FileDescriptor moved_directory = open_file(get_mount(1) / "source/moved", O_PATH);
  write_file(get_mount(2) / "other/held", "data");
  pause_process("node-2");
  // Node 1 cannot leave before this call has returned.
  const BackgroundCall read = start_read(get_mount(1) / "other/held");
  ASSERT_TRUE(wait_until([&] {
    const nlohmann::json server = query_status()["lock_servers"][0];
    return server.value("waiters", 0) > 0;
  }));
  signal_process("node-1", SIGTERM);
  ASSERT_TRUE(wait_for_log("node-1", "stopping on signal"));

  EXPECT_EQ(try_rename(get_mount(0) / "source/moved", get_mount(0) / "target/moved"), 0);
  EXPECT_EQ(wait_for_result(read, 0s), kStillBlocked);
  signal_process("node-2", SIGCONT);
  EXPECT_TRUE(wait_for_log("node-1", "has left the cluster"));
}

}  // namespace
}  // namespace tandemfs
