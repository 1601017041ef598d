// Planned restarts, the simultaneous failure of a node and the coordinator, and the recovery
// history, in simulated time.

#include <gmock/gmock.h>

#include "membership/recovery_history.h"
#include "membership/timing.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr uint32_t kNodeCount = 4;
constexpr uint64_t kSeedCount = 20;
// Every timeout that scales with this lease is longer than kPlannedChangeTimeout.
constexpr Duration kLongLease = 600s;
constexpr Duration kPlannedChangeTimeout = 500ms;

void restart_server_gracefully(TestCluster& cluster, uint32_t server_id) {
  const TestServer& server = cluster.get_server(server_id);
  bool has_handed_over = false;
  server.process->spawn([](MembershipServer& membership, bool& is_finished) -> Task<> {
    co_await membership.hand_over();
    is_finished = true;
  }(*server.membership, has_handed_over));
  const bool is_finished =
      cluster.run_until([&] { return has_handed_over; }, kPlannedChangeTimeout);
  server.process->kill();
  ASSERT_TRUE(is_finished);
  if (cluster.config.lock_servers.size() > 1) {
    EXPECT_EQ(cluster.disk.get_view().lock_server_instances[server_id], 0);
    EXPECT_NE(cluster.disk.get_view().coordinator, server_id);
  }
  cluster.start_server(server_id);
  ASSERT_TRUE(cluster.run_until_stable(kPlannedChangeTimeout));
}

std::vector<RecoveryEntry> read_history(TestCluster& cluster) {
  cluster.run_for(100ms);
  return cluster.simulator
      .run(read_recovery_history(cluster.disk, cluster.disk.get_superblock().volume_id))
      .value();
}

class Handover : public testing::TestWithParam<uint32_t> {};

TEST_P(Handover, EachLockServerRestartsWithoutATimeout) {
  for (uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster(GetParam(), seed, kLongLease);
    ASSERT_TRUE(cluster.start_all(kNodeCount));
    for (uint32_t step = 0; step < 2 * GetParam(); ++step) {
      restart_server_gracefully(cluster,
                                step % 2 == 0 ? cluster.disk.get_view().coordinator : step / 2);
    }
    cluster.start_node(kNodeCount);
    ASSERT_TRUE(cluster.run_until_stable(kPlannedChangeTimeout));
    for (uint32_t node_id = 0; node_id < kNodeCount; ++node_id) {
      EXPECT_EQ(cluster.get_node(node_id).admission_count, 1);
      EXPECT_FALSE(cluster.get_node(node_id).has_lost_lease);
    }
    EXPECT_THAT(read_history(cluster), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, Handover, testing::Values(1, 2, 3));

TEST(DoubleFault, NodeAndCoordinatorStallNoLongerThanANodeAlone) {
  for (const KillMode mode : {KillMode::kProcess, KillMode::kHost}) {
    Duration longest_stall{};
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      TestCluster cluster(3, seed);
      ASSERT_TRUE(cluster.start_all(kNodeCount));
      cluster.run_for(cluster.simulator.get_random().draw_duration(500ms, 1s));
      const Duration fault_time = cluster.simulator.get_elapsed_time();
      cluster.get_node(0).process->kill(mode);
      cluster.get_server(cluster.disk.get_view().coordinator).process->kill(mode);
      ASSERT_TRUE(cluster.run_until(
          [&] { return cluster.get_node(1).get_view().nodes[0].state == NodeState::kAbsent; },
          10s));
      longest_stall = std::max(longest_stall, cluster.simulator.get_elapsed_time() - fault_time);
      EXPECT_FALSE(cluster.get_node(1).has_lost_lease);
    }
    EXPECT_LT(longest_stall, 2800ms);  // The bound of SingleFault, with a replay of 400 ms.
    RecordProperty(mode == KillMode::kHost ? "power_off_stall_ms" : "kill_stall_ms",
                   std::to_string(to_milliseconds(longest_stall)));
  }
}

TEST(RecoveryHistoryTest, NamesTheNodeAndTheCauseAcrossCoordinators) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.start_all(kNodeCount));
  cluster.get_node(1).process->kill();
  cluster.run_for(3s);
  cluster.get_server(cluster.disk.get_view().coordinator).process->kill();
  cluster.run_for(3s);
  cluster.get_node(2).process->pause();
  cluster.run_for(3s);
  cluster.get_node(2).process->kill();
  cluster.get_array().kill();
  cluster.start_array();
  cluster.run_for(5s);

  const std::vector<RecoveryEntry> history = read_history(cluster);
  ASSERT_EQ(history.size(), 3);
  EXPECT_EQ(history[0].node_id, 1);
  EXPECT_THAT(history[0].reason.to_string(), HasSubstr("it has no connection"));
  EXPECT_GT(Duration(history[0].duration_ns), cluster.replay_duration * 9 / 10);
  EXPECT_NE(history[0].replayer, 1);
  EXPECT_EQ(history[1].node_id, 2);
  EXPECT_THAT(history[1].reason.to_string(), HasSubstr("connection from node2 is silent"));
  EXPECT_NE(history[1].coordinator, history[0].coordinator);
  EXPECT_EQ(history[2].node_id, RecoveryEntry::kAllNodes);
  EXPECT_EQ(history[2].reason.to_string(), "the block server restarted");
}

TEST(RecoveryHistoryTest, KeepsTheLatestEntries) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.start_all(2));
  const uint64_t recovery_count = kRecoveryHistoryEntryCount + 5;
  for (uint64_t index = 0; index < recovery_count; ++index) {
    cluster.get_node(1).process->kill();
    cluster.start_node(1);
    ASSERT_TRUE(cluster.run_until_stable(5s));
  }
  const std::vector<RecoveryEntry> history = read_history(cluster);
  ASSERT_EQ(history.size(), kRecoveryHistoryEntryCount);
  EXPECT_EQ(history.front().sequence, 6);
  EXPECT_EQ(history.back().sequence, recovery_count);
  EXPECT_THAT(history.back().reason.to_string(), HasSubstr("it has been restarted"));
}

}  // namespace
}  // namespace tandemfs
