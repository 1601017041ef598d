// Calls that wait for longer than promised, or for ever.

#include <fmt/format.h>

#include "known_bugs/fault_fixture.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;

constexpr auto kMaxStall = 3s;

using StallTest = FaultFixture;

TEST_F(StallTest, CoordinatorDeathLateInALeaseDoesNotExtendTheStall) {
  constexpr auto kDelay = 1600ms;
  start_cluster({.node_count = 2});
  const std::string coordinator = fmt::format("lock-{}", query_coordinator());
  write_file(get_mount(0) / "file", "data");
  const auto start_time = steady_clock::now();
  kill_processes({"node-0"});
  const BackgroundCall call = start_read(get_mount(1) / "file");
  std::this_thread::sleep_until(start_time + kDelay);
  kill_processes({coordinator});
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  const auto stall = steady_clock::now() - start_time;
  EXPECT_INTERMITTENT_BUG(36, stall <= kMaxStall) << stall / 1ms << " ms";
}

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
  EXPECT_INTERMITTENT_BUG(36, stall <= kMaxStall) << stall / 1ms << " ms";
}

TEST_F(StallTest, CoordinatorRestartsDoNotPostponeARecovery) {
  start_cluster({.node_count = 2});
  write_file(get_mount(0) / "file", "data");
  kill_processes({"node-0"});
  const auto start_time = steady_clock::now();
  const BackgroundCall call = start_read(get_mount(1) / "file");
  while (wait_for_result(call, 1s) == kStillBlocked &&
         steady_clock::now() < start_time + kHangTimeout) {
    const std::string id = std::to_string(query_coordinator());
    terminate_process("lock-" + id);
    start_daemon("lock-" + id, {"lock-server", "--id", id});
  }
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  const auto stall = steady_clock::now() - start_time;
  EXPECT_INTERMITTENT_BUG(71, stall < kHangTimeout) << stall / 1ms << " ms";
}

TEST_F(StallTest, BrokenLinkToOneLockServerDoesNotBlockANode) {
  start_cluster({.node_count = 1});
  std::vector<Endpoint> endpoints = read_cluster_config().lock_servers;
  Endpoint& endpoint = endpoints[(query_coordinator() + 1) % endpoints.size()];
  {
    const TcpProxy proxy({endpoint.host, 0}, endpoint);
    endpoint = proxy.get_endpoint();
    start_node(1, {format_lock_servers_flag(endpoints)});
    ASSERT_TRUE(wait_for_mount(1));
    write_file(get_mount(1) / "before", "data");
  }
  // Enough inodes to need a shard of each server.
  const int result = wait_for_result(start_call([this] {
    for (int index = 0; index < 500; ++index) {
      fs::create_directory(get_mount(1) / std::to_string(index));
    }
    return 0;
  }));
  EXPECT_INTERMITTENT_BUG(40, result != kStillBlocked);
}

TEST_F(StallTest, LockCycleOverTwoFilesGivesEdeadlk) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  // Each call has its own descriptor table, and so is a lock owner of its own.
  const auto start_locker = [this](const std::string& first_name, const std::string& second_name) {
    return start_call([=, this] {
      const FileDescriptor first = open_file(get_mount(0) / first_name, O_RDWR | O_CREAT);
      const FileDescriptor second = open_file(get_mount(0) / second_name, O_RDWR | O_CREAT);
      EXPECT_EQ(lockf(first.get(), F_LOCK, 0), 0);
      write_file(get_directory() / first_name, "");
      EXPECT_TRUE(wait_until([&] { return fs::exists(get_directory() / second_name); }));
      return get_errno(lockf(second.get(), F_LOCK, 0));
    });
  };
  const BackgroundCall first = start_locker("a", "b");
  const BackgroundCall second = start_locker("b", "a");
  ASSERT_TRUE(wait_until(
      [&] { return fs::exists(get_directory() / "a") && fs::exists(get_directory() / "b"); }));
  const bool is_detected = wait_until(
      [&] {
        return wait_for_result(first, 0s) == EDEADLK || wait_for_result(second, 0s) == EDEADLK;
      },
      kMaxStall);
  EXPECT_KNOWN_BUG(40, is_detected);
}

}  // namespace
}  // namespace tandemfs
