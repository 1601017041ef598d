// Recovery under further faults: of the replayer, the coordinator and the array.

#include <gmock/gmock.h>

#include "base/planted_bug.h"
#include "counters.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 4;

uint64_t get_count(const std::string& name) { return get_counter("membership." + name); }

class Recovery : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all(kNodeCount));
    cluster.run_for(1s);
  }

  TestServer& get_coordinator() { return cluster.get_server(cluster.disk.get_view().coordinator); }

  bool wait_until_absent(uint32_t node_id, Duration timeout) {
    return cluster.run_until([&] { return cluster.has_node_state(node_id, NodeState::kAbsent); },
                             timeout);
  }

  // Kills node 0 and returns the node that is replaying its journal.
  TestNode* start_recovery() {
    cluster.get_node(0).process->kill();
    TestNode* replayer = nullptr;
    const auto find_replayer = [&] {
      for (uint32_t node_id = 1; node_id < kNodeCount; ++node_id) {
        if (cluster.get_node(node_id).running_replay_count > 0) {
          replayer = &cluster.get_node(node_id);
        }
      }
      return replayer != nullptr;
    };
    EXPECT_TRUE(cluster.run_until(find_replayer, 3s));
    return replayer;
  }

  void expect_no_expulsion() {
    ASSERT_TRUE(cluster.run_until_stable(2s));
    cluster.run_for(5s);
    for (uint32_t node_id = 0; node_id < kNodeCount; ++node_id) {
      EXPECT_EQ(cluster.get_node(node_id).admission_count, 1) << "node " << node_id;
    }
  }

  void restart_array() {
    cluster.get_array().kill();
    cluster.disk.get_simulated_disk().lose_power();
    cluster.start_array();
  }

  bool is_reclaim_paused() const { return cluster.disk.get_view().is_reclaim_paused != 0; }

  TestCluster cluster{3};
};

TEST_F(Recovery, SeveralJournalsAreReplayedConcurrently) {
  for (uint32_t node_id = 0; node_id < 3; ++node_id) {
    cluster.get_node(node_id).process->kill();
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(3).running_replay_count == 3; }, 3s));
  for (uint32_t node_id = 0; node_id < 3; ++node_id) {
    EXPECT_TRUE(wait_until_absent(node_id, 500ms));
  }
}

TEST_F(Recovery, SuccessorOfADeadProcessEndsItsLease) {
  const uint64_t expiry_count = get_count("lease_expiries");
  const uint64_t replacement_count = get_count("replaced_processes");
  cluster.get_node(0).process->kill();
  const TestNode& successor = cluster.replace_node(0);
  EXPECT_TRUE(cluster.run_until([&] { return successor.has_lease(); }, 600ms));
  EXPECT_EQ(get_count("lease_expiries"), expiry_count);
  EXPECT_EQ(get_count("replaced_processes"), replacement_count + 1);
}

TEST_F(Recovery, SuccessorEndsNoLeaseOfAProcessWhoseIdentityItLacks) {
  cluster.get_node(0).process->pause();
  SimulatedProcess& duplicate = *cluster.start_node(0).process;
  cluster.run_for(100ms);
  duplicate.kill();
  const TestNode& successor = cluster.replace_node(0);
  EXPECT_FALSE(cluster.run_until([&] { return successor.has_lease(); }, 1600ms));
  EXPECT_TRUE(cluster.run_until([&] { return successor.has_lease(); }, 1s));
}

TEST_F(Recovery, ArrayRestartNeedsNoLeaseWaitForAReplacedProcess) {
  cluster.get_node(0).process->kill();
  restart_array();
  const TestNode& successor = cluster.replace_node(0);
  EXPECT_TRUE(cluster.run_until([&] { return successor.has_lease(); }, 700ms));
}

TEST_F(Recovery, TicketOfAPausedReplayerIsReissuedAndItsLateWriteIsFenced) {
  TestNode* replayer = start_recovery();
  ASSERT_NE(replayer, nullptr);
  replayer->process->pause();
  ASSERT_TRUE(wait_until_absent(0, 1600ms));
  replayer->process->resume();
  cluster.run_for(3s);
  EXPECT_EQ(replayer->running_replay_count, 0);
}

TEST_F(Recovery, TicketOfAKilledReplayerIsReissued) {
  TestNode* replayer = start_recovery();
  ASSERT_NE(replayer, nullptr);
  replayer->process->kill();
  EXPECT_TRUE(wait_until_absent(0, 600ms));
}

TEST_F(Recovery, FailedReplayIsReissuedToAnotherNode) {
  const uint64_t retry_count = get_count("replay_retries");
  cluster.get_node(1).remaining_replay_failures = 1000;
  cluster.get_node(2).remaining_replay_failures = 1000;
  cluster.get_node(3).remaining_replay_failures = 1;
  cluster.get_node(0).process->kill();
  EXPECT_TRUE(wait_until_absent(0, 3500ms));
  EXPECT_GE(get_count("replay_retries"), retry_count + 3);
}

TEST_F(Recovery, NewCoordinatorResumesARecovery) {
  const uint64_t resumed_count = get_count("resumed_recoveries");
  ASSERT_NE(start_recovery(), nullptr);
  get_coordinator().process->kill();
  EXPECT_TRUE(wait_until_absent(0, 1200ms));
  EXPECT_EQ(get_count("resumed_recoveries"), resumed_count + 1);
}

TEST_F(Recovery, NodeAndCoordinatorOfOneMachineFailTogether) {
  get_coordinator().process->kill(KillMode::kHost);
  cluster.get_node(0).process->kill(KillMode::kHost);
  EXPECT_TRUE(wait_until_absent(0, 3300ms));
  EXPECT_FALSE(cluster.get_node(1).has_lost_lease);
}

TEST_F(Recovery, PauseOfAllLockServersExpelsNobody) {
  for (uint32_t server_id = 0; server_id < 3; ++server_id) {
    cluster.get_server(server_id).process->pause();
  }
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_node(0).has_lease());
  for (uint32_t server_id = 0; server_id < 3; ++server_id) {
    cluster.get_server(server_id).process->resume();
  }
  expect_no_expulsion();
}

TEST_F(Recovery, LossOfTheArrayByAllLockServersExpelsNobody) {
  for (uint32_t server_id = 0; server_id < 3; ++server_id) {
    cluster.network.partition(TestCluster::get_server_host(server_id), TestCluster::kArrayHost);
  }
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_node(0).has_lease());
  cluster.network.heal_all();
  cluster.run_for(2s);
  expect_no_expulsion();
}

TEST_F(Recovery, CoordinatorThatLosesTheArrayIsReplacedAndKeepsItsShards) {
  const View initial_view = cluster.disk.get_view();
  cluster.network.partition(get_coordinator().process->get_host(), TestCluster::kArrayHost);
  cluster.run_for(5s);
  EXPECT_NE(cluster.disk.get_view().coordinator, initial_view.coordinator);
  EXPECT_EQ(cluster.disk.get_view().shards, initial_view.shards);
  EXPECT_FALSE(cluster.get_node(0).has_lost_lease);
}

TEST_F(Recovery, CoordinatorOnTheMinoritySideYields) {
  const uint32_t coordinator = cluster.disk.get_view().coordinator;
  for (uint32_t server_id = 0; server_id < 3; ++server_id) {
    const std::string server = TestCluster::get_server_host(server_id);
    for (uint32_t node_id = 0; node_id < kNodeCount; ++node_id) {
      if ((server_id == coordinator) != (node_id == 0)) {
        cluster.network.partition(server, TestCluster::get_node_host(node_id));
      }
    }
  }
  EXPECT_TRUE(wait_until_absent(0, 5s));
  for (uint32_t node_id = 1; node_id < kNodeCount; ++node_id) {
    EXPECT_FALSE(cluster.get_node(node_id).has_lost_lease);
  }
}

TEST_F(Recovery, ArrayRestartNeedsNoLeaseWaitIfAllNodesAbandonTheirAdmissions) {
  const View initial_view = cluster.disk.get_view();
  restart_array();
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.disk.get_view().boot_id > initial_view.boot_id && cluster.is_stable(); },
      700ms));
  for (const ShardEntry& shard : cluster.disk.get_view().shards) {
    EXPECT_GT(shard.epoch, initial_view.epoch);
  }
  EXPECT_TRUE(is_reclaim_paused());
  EXPECT_TRUE(cluster.run_until([&] { return !is_reclaim_paused(); }, 2400ms));
}

TEST_F(Recovery, RepeatedArrayRestartsWaitForTheLeaseOfAPausedNode) {
  cluster.get_node(0).process->pause();
  restart_array();
  cluster.run_for(300ms);
  restart_array();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.disk.get_view().needs_full_replay, 1);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(1).has_lease(); }, 2500ms));
}

TEST_F(Recovery, TornRecordWaitsForAllLeases) {
  cluster.get_node(0).process->pause();
  cluster.get_array().kill();
  cluster.disk.get_simulated_disk().write_immediately(kViewRecordOffset + kSectorBytes,
                                                      Bytes(kSectorBytes, 0xee));
  cluster.start_array();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.disk.get_view().needs_full_replay, 1);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(1).has_lease(); }, 1500ms));
  EXPECT_TRUE(is_reclaim_paused());
}

TEST_F(Recovery, RecordCorruptedWithoutARestartFencesAllNodes) {
  cluster.get_node(0).process->pause();
  for (uint32_t server_id = 0; server_id < 3; ++server_id) {
    cluster.network.partition("node0", TestCluster::get_server_host(server_id));
  }
  for (uint32_t node_id = 1; node_id < kNodeCount; ++node_id) {
    cluster.get_node(node_id).process->kill();
  }
  cluster.disk.get_simulated_disk().write_immediately(kViewRecordOffset, Bytes(kBlockBytes, 0xee));
  const TestNode& node = cluster.start_node(1);
  ASSERT_TRUE(cluster.run_until([&] { return node.has_lease(); }, 4s));
  cluster.get_node(0).process->resume();
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_node(0).admission; }, 1s));
}

TEST_F(Recovery, ReclaimIsPausedForFiveLeasesIfTheNodeStaysAbsent) {
  cluster.get_node(0).process->kill();
  ASSERT_TRUE(
      cluster.run_until([&] { return !cluster.has_node_state(0, NodeState::kActive); }, 3s));
  EXPECT_FALSE(cluster.run_until([&] { return !is_reclaim_paused(); }, 9s));
  EXPECT_TRUE(cluster.run_until([&] { return !is_reclaim_paused(); }, 2500ms));
}

TEST_F(Recovery, ReclaimResumesOneLeaseAfterAllFailedNodesReturn) {
  cluster.get_node(0).process->kill();
  cluster.get_node(1).process->kill();
  cluster.start_node(0);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.is_stable() && is_reclaim_paused(); }, 2s));
  cluster.run_for(4s);
  cluster.start_node(1);
  EXPECT_FALSE(cluster.run_until([&] { return !is_reclaim_paused(); }, 1800ms));
  EXPECT_TRUE(cluster.run_until([&] { return !is_reclaim_paused(); }, 800ms));
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST(PlantedBugs, CheckerDetectsThem) {
  const std::pair<PlantedBug, const char*> cases[] = {
      {PlantedBug::kSkipFence, "wrote after its admission had ended"},
      {PlantedBug::kIgnoreLeaseExpiry, "has a lease after its admission ended"}};
  for (const auto& [bug, expected_violation] : cases) {
    planted_bug = bug;
    TestCluster cluster(1);
    cluster.expects_violation = true;
    EXPECT_TRUE(cluster.start_all(2));
    cluster.network.partition("node0", "server0");
    cluster.run_for(4s);
    EXPECT_THAT(cluster.disk.get_violations(),
                testing::Contains(testing::HasSubstr(expected_violation)));
  }
  planted_bug = PlantedBug::kNone;
}
#endif

}  // namespace
}  // namespace tandemfs
