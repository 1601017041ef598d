// Replays on slow and broken links. After a restart of the block server, one node replays all
// journals.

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
  EXPECT_LE(measure_restart(32ns) / 1ms, kMaxStall / 1ms);
}

TEST_F(SmallRestartStallTest, RecoveryEndsAt40Megabits) {
  EXPECT_LT(measure_restart(200ns) / 1ms, 20s / 1ms);
}

// The block server's link carries what all nodes read of their own journals.
TEST_F(LargeRestartStallTest, StallIsShortWithABlockServerAt250Megabits) {
  simulator.get_network().set_byte_time(kBlockServerHost.get_name(), 32ns);
  EXPECT_LE(measure_restart({}) / 1ms, kMaxStall / 1ms);
}

// The journal of a dead node has no verified end.
TEST_F(SmallRestartStallTest, RecoveryWithADeadNodeEndsAt4Megabits) {
  cluster.kill_process({Role::kNode, 7});
  EXPECT_LT(measure_restart(2us) / 1ms, 20s / 1ms);
}

TEST_F(SmallRestartStallTest, ReplayerKeepsItsLeaseAt4Megabits) {
  const InodeId directory = create_directory(7, root, "directory");
  cluster.get_fault_log().impairments.push_back({.node = 7, .end = Duration::max()});
  cluster.kill_process({Role::kNode, 7});
  set_byte_times(2us);
  EXPECT_TRUE(wait_for_call(start_create(0, directory, "message"), 20s));
}

// The parameters are the ends of the link: a lock server, and an index into the other hosts.
class BrokenLinkRestartTest : public SimulatedStallTest,
                              public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  BrokenLinkRestartTest()
      : SimulatedStallTest({.node_count = 3, .lock_server_count = 3, .flush_latency = 1ms}) {}
};

TEST_P(BrokenLinkRestartTest, StallIsShort) {
  const HostId server{Role::kLockServer, static_cast<uint32_t>(std::get<0>(GetParam()))};
  std::vector<HostId> hosts = cluster.list_hosts();
  std::erase(hosts, server);
  const HostId other = hosts.at(std::get<1>(GetParam()));
  expect_faults();
  simulator.get_network().partition(server.get_name(), other.get_name());
  simulator.run_for(10s);
  cluster.kill_process(kBlockServerHost);
  cluster.start_process(kBlockServerHost);
  std::vector<PendingCall> creates(3);
  for (uint32_t node = 0; node < 3; ++node) {
    creates[node] = start_create(node, root, std::string_view("abc").substr(node, 1));
  }
  for (const PendingCall& create : creates) {
    ASSERT_TRUE(wait_for_call(create));
    EXPECT_LE(create->duration / 1ms, kMaxStall / 1ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Links, BrokenLinkRestartTest,
                         testing::Combine(testing::Range(0, 3), testing::Range(0, 6)));

}  // namespace
}  // namespace tandemfs
