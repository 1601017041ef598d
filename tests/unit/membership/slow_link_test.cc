// Slow and cut links between single hosts: the roles go to the processes that can make progress.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "counters.h"
#include "membership/timing.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kServerCount = 3;
constexpr uint32_t kNodeCount = 3;

// The parameters are the seed, and the round trip from the lock servers to the array in ms.
class SlowLinkTest : public testing::TestWithParam<std::tuple<uint64_t, int>> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all(kNodeCount));
    set_array_round_trips(std::chrono::milliseconds(std::get<1>(GetParam())));
    cluster.run_for(cluster.simulator.get_random().draw_duration(1s, 2s));
  }

  static std::string get_node_host(uint32_t id) { return TestCluster::get_node_host(id); }
  static std::string get_server_host(uint32_t id) { return TestCluster::get_server_host(id); }
  uint32_t get_coordinator_id() const { return cluster.disk.get_view().coordinator; }
  uint32_t get_follower_id(uint32_t index) const {
    return (get_coordinator_id() + 1 + index) % kServerCount;
  }
  bool is_in_view(uint32_t server_id) const {
    return cluster.disk.get_view().lock_server_instances[server_id] != 0;
  }

  void set_array_round_trips(Duration round_trip) {
    for (uint32_t id = 0; id < kServerCount; ++id) {
      cluster.network.set_link_delay(get_server_host(id), TestCluster::kArrayHost, round_trip);
    }
  }
  void set_node_round_trips(uint32_t server_id, Duration round_trip) {
    for (uint32_t id = 0; id < kNodeCount; ++id) {
      cluster.network.set_link_delay(get_node_host(id), get_server_host(server_id), round_trip);
    }
  }

  // Both followers hand over their shards. Returns the id of the coordinator.
  uint32_t slow_down_followers() {
    const uint32_t coordinator_id = get_coordinator_id();
    set_node_round_trips(get_follower_id(0), 15ms);
    set_node_round_trips(get_follower_id(1), 15ms);
    cluster.run_for(3s);
    EXPECT_FALSE(is_in_view(get_follower_id(0)) || is_in_view(get_follower_id(1)));
    EXPECT_EQ(get_coordinator_id(), coordinator_id);
    return coordinator_id;
  }

  // No node has been without a lease, and the role of coordinator does not alternate. It may move
  // a second time when a server's penalty for slowness ends.
  void expect_uninterrupted_service() {
    const uint64_t initial_count = get_counter("membership.takeovers");
    cluster.run_for(20s);
    EXPECT_LE(get_counter("membership.takeovers") - initial_count, 2);
    for (uint32_t id = 0; id < kNodeCount; ++id) {
      EXPECT_EQ(cluster.get_node(id).admission_count, 1) << "node " << id;
      EXPECT_FALSE(cluster.get_node(id).has_lost_lease) << "node " << id;
    }
  }

  TestCluster cluster{kServerCount, std::get<0>(GetParam())};
};

TEST_P(SlowLinkTest, NodeThatIsCutOffOnlyFromTheCoordinatorKeepsItsLease) {
  cluster.network.partition(get_node_host(0), get_server_host(get_coordinator_id()));
  expect_uninterrupted_service();
}

TEST_P(SlowLinkTest, CandidateThatHearsMoreNodesWins) {
  const uint32_t index = std::get<0>(GetParam()) % 2;
  const uint32_t expected_id = get_follower_id(1 - index);
  cluster.network.partition(get_node_host(0), get_server_host(get_follower_id(index)));
  cluster.run_for(4s);
  const uint32_t failed_id = get_coordinator_id();
  SimulatedProcess& process = *cluster.get_server(failed_id).process;
  std::get<0>(GetParam()) / 2 % 2 == 0 ? process.pause() : process.kill();
  ASSERT_TRUE(cluster.run_until([&] { return get_coordinator_id() != failed_id; }, 2s));
  EXPECT_EQ(get_coordinator_id(), expected_id);
  expect_uninterrupted_service();
}

TEST_P(SlowLinkTest, CoordinatorThatCannotRenewLeasesIsReplaced) {
  for (const Duration round_trip : {250ms, 400ms, 500ms, 600ms, 700ms, 900ms, 1500ms}) {
    SCOPED_TRACE(fmt::format("round trip of {} ms", to_milliseconds(round_trip)));
    const uint32_t slow_id = get_coordinator_id();
    cluster.network.set_link_delay(get_server_host(slow_id), TestCluster::kArrayHost, round_trip);
    expect_uninterrupted_service();
    ASSERT_NE(get_coordinator_id(), slow_id);
    set_array_round_trips(std::chrono::milliseconds(std::get<1>(GetParam())));
    cluster.run_for(3s);
  }
}

TEST_P(SlowLinkTest, CoordinatorStaysIfTheArrayIsEquallySlowForAll) {
  const uint64_t view_count = cluster.disk.get_view_count();
  for (const Duration round_trip : {150ms, 200ms, 225ms, 250ms}) {
    set_array_round_trips(round_trip);
    cluster.run_for(10s);
  }
  EXPECT_EQ(cluster.disk.get_view_count(), view_count);
}

TEST_P(SlowLinkTest, SlowServerReplacesACoordinatorWithoutTheArray) {
  cluster.network.partition(get_server_host(slow_down_followers()), TestCluster::kArrayHost);
  expect_uninterrupted_service();
}

TEST_P(SlowLinkTest, SlowServerReplacesACoordinatorWithoutNodes) {
  const uint32_t coordinator_id = slow_down_followers();
  for (uint32_t id = 0; id < kNodeCount; ++id) {
    cluster.network.partition(get_node_host(id), get_server_host(coordinator_id));
  }
  expect_uninterrupted_service();
  EXPECT_FALSE(is_in_view(coordinator_id));
}

TEST_P(SlowLinkTest, SlowServerIsTheCoordinatorOnlyWhileItHearsMoreNodes) {
  const uint32_t fast_id = slow_down_followers();
  cluster.network.partition(get_node_host(0), get_server_host(fast_id));
  expect_uninterrupted_service();
  cluster.network.heal_all();
  expect_uninterrupted_service();
  EXPECT_EQ(get_coordinator_id(), fast_id);
}

TEST_P(SlowLinkTest, ServerJustWithinThePeerTimeoutLosesItsShards) {
  const uint32_t slow_id = get_follower_id(0);
  set_node_round_trips(slow_id, cluster.simulator.get_random().draw_duration(750ms, 940ms));
  EXPECT_TRUE(cluster.run_until([&] { return !is_in_view(slow_id); }, 3s));
  EXPECT_FALSE(cluster.run_until([&] { return is_in_view(slow_id); }, 20s));
}

TEST_P(SlowLinkTest, NodeWithASlowLinkToTheArrayDelaysNoRecovery) {
  const uint32_t slow_id = std::get<0>(GetParam()) % 2 * 2;
  cluster.network.set_link_delay(get_node_host(slow_id), TestCluster::kArrayHost, 200ms);
  cluster.run_for(1s);
  cluster.get_node(1).process->kill();
  // The limit of SingleFault, which includes a replay of 0.2 leases.
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.has_node_state(1, NodeState::kAbsent); }, 2800ms));
}

INSTANTIATE_TEST_SUITE_P(SeedsAndRoundTrips, SlowLinkTest,
                         testing::Combine(testing::Range<uint64_t>(1, 9),
                                          testing::Values(0, 10, 20)));

}  // namespace
}  // namespace tandemfs
