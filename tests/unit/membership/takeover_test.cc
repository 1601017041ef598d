// A new coordinator continues the lease of a silent node instead of renewing it.

#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class SilentNodeTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all(4));
    cluster.run_for(draw_duration(500ms, 1s));
  }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return cluster.simulator.get_random().draw_duration(minimum, maximum);
  }
  TestServer& get_coordinator() { return cluster.get_server(cluster.disk.get_view().coordinator); }
  bool wait_for_recovery(Duration timeout) {
    return cluster.run_until([this] { return cluster.has_node_state(0, NodeState::kAbsent); },
                             timeout);
  }
  void restart_coordinator() {
    const TestServer& server = get_coordinator();
    server.process->run(server.membership->hand_over());
    server.process->kill();
    cluster.start_server(server.id);
  }

  TestCluster cluster{3, GetParam()};
};

TEST_P(SilentNodeTest, CoordinatorDeathLateInALeaseDoesNotExtendTheStall) {
  const Duration delay = draw_duration(1s, 1700ms);
  cluster.get_node(0).process->kill();
  cluster.run_for(delay);
  get_coordinator().process->kill();
  EXPECT_TRUE(wait_for_recovery(3s - delay));
  EXPECT_FALSE(cluster.get_node(1).has_lost_lease);
}

TEST_P(SilentNodeTest, CoordinatorRestartsDoNotPostponeARecovery) {
  cluster.get_node(0).process->kill();
  for (int restart_count = 0; !wait_for_recovery(1s); ++restart_count) {
    ASSERT_LT(restart_count, 2);
    restart_coordinator();
  }
}

// TestCluster reports a lease that outlasts the admission.
TEST_P(SilentNodeTest, SuccessorHonorsALeaseThatWasGrantedAfterASilence) {
  const TestNode& node = cluster.get_node(0);
  node.process->pause();
  cluster.run_for(1200ms);
  const Instant lease_end = node.client->get_lease_end();
  node.process->resume();
  ASSERT_TRUE(
      cluster.run_until([&] { return node.client->get_lease_end() > lease_end + 1s; }, 100ms));
  cluster.network.isolate(TestCluster::get_node_host(0));
  get_coordinator().process->kill();
  EXPECT_TRUE(wait_for_recovery(3s));
}

TEST_P(SilentNodeTest, NodeThatCatchesUpBetweenLongPausesKeepsItsAdmission) {
  const Duration pause = draw_duration(300ms, 1700ms);
  const auto& process = cluster.get_node(0).process;
  for (int pause_count = 0; pause_count < 10; ++pause_count) {
    process->pause();
    cluster.run_for(pause);
    process->resume();
    cluster.run_for(50ms);
    ASSERT_TRUE(cluster.has_node_state(0, NodeState::kActive));
  }
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.get_node(0).has_lease());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SilentNodeTest, testing::Range<uint64_t>(1, 9));

// Pauses node 0, and returns the time until it is absent. Runs with one seed are equal up to the
// first moment for which the node runs.
Duration measure_recovery(uint64_t seed, bool runs_for_moments) {
  TestCluster cluster(3, seed);
  EXPECT_TRUE(cluster.start_all(4));
  cluster.run_for(cluster.simulator.get_random().draw_duration(500ms, 1s));
  const Duration pause = cluster.simulator.get_random().draw_duration(300ms, 1700ms);
  SimulatedProcess& process = *cluster.get_node(0).process;
  const Duration start_time = cluster.simulator.get_elapsed_time();
  process.pause();
  while (!cluster.run_until([&] { return cluster.has_node_state(0, NodeState::kAbsent); }, pause) &&
         cluster.simulator.get_elapsed_time() - start_time < 10s) {
    if (runs_for_moments) {
      process.resume();
      cluster.run_for(1ms);
      process.pause();
    }
  }
  return cluster.simulator.get_elapsed_time() - start_time;
}

TEST(StarvedNodeTest, NodeThatRunsOnlyForMomentsIsRecoveredAsSoonAsADeadOne) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Duration dead_node_stall = measure_recovery(seed, /*runs_for_moments=*/false);
    // A lease, a tick and the replay, by clocks that are 5% slow, and two views.
    EXPECT_LT(dead_node_stall, 2600ms) << "seed " << seed;
    // The clocks of two replayers can differ by 10% of the replay's 400 ms.
    const Duration stall = measure_recovery(seed, /*runs_for_moments=*/true);
    EXPECT_LT(stall, dead_node_stall + 50ms) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tandemfs
