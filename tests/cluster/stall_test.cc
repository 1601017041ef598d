// How long a call waits for another node.

#include "known_bugs/fault_fixture.h"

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

}  // namespace
}  // namespace tandemfs
