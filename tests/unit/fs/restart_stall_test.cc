// After a restart of the block server, one node reads the journals of all.

#include "stall_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

template <uint32_t kNodeCount>
class RestartStallTest : public SimulatedStallTest {
 protected:
  RestartStallTest()
      : SimulatedStallTest({.node_count = kNodeCount,
                            .disk_bytes = 64 * kGibibyte,
                            .format = {},
                            .flush_latency = 1ms}) {}

  // Returns the duration of a create after the restart. `byte_time` applies to each node's link for
  // the first 20 s.
  Duration measure_restart(Duration byte_time) {
    expect_faults();
    cluster.kill_process(kBlockServerHost);
    set_byte_times(byte_time);
    cluster.start_process(kBlockServerHost);
    const PendingCall create = start_create(0, root, "message");
    wait_for_call(create, 20s);
    set_byte_times({});
    EXPECT_TRUE(wait_for_call(create));
    return create->duration;
  }

 private:
  void set_byte_times(Duration byte_time) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      simulator.get_network().set_byte_time(HostId{Role::kNode, node}.get_name(), byte_time);
    }
  }
};

using SmallRestartStallTest = RestartStallTest<8>;
using LargeRestartStallTest = RestartStallTest<64>;

TEST_F(SmallRestartStallTest, StallIsShortAt250Megabits) {
  EXPECT_LE(measure_restart(32ns) / 1ms, kMaxStall / 1ms);
}

TEST_F(LargeRestartStallTest, StallIsShortAt250Megabits) {
  const Duration duration = measure_restart(32ns);
  EXPECT_KNOWN_BUG(887, duration <= kMaxStall) << duration / 1ms << " ms";
}

TEST_F(SmallRestartStallTest, RecoveryEndsAt40Megabits) {
  const Duration duration = measure_restart(200ns);
  EXPECT_KNOWN_BUG(888, duration < 20s) << duration / 1ms << " ms";
}

}  // namespace
}  // namespace tandemfs
