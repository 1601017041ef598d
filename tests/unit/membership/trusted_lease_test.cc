// TestCluster checks after every event that no node trusts its lease once its locks can have been
// reassigned. These cases are the schedules that random faults do not reach.

#include <gmock/gmock.h>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class TrustedLeaseTest : public testing::TestWithParam<uint64_t> {
 protected:
  void start_cluster(ClockMode mode) {
    cluster.config.clock_mode = mode;
    ASSERT_TRUE(cluster.start_all(3));
    cluster.run_for(1s + GetParam() * 37ms);
  }

  // Nodes 0 to 2 are admitted by server 0, which has a power fence. Server 1 has none.
  void start_power_fenced_cluster() {
    cluster.may_stop_clocks = true;
    cluster.config.power_fence.power_off = [this](uint32_t) -> Task<Status> {
      ++power_off_count;
      co_return make_error(EIO, "injected power-fence failure");
    };
    cluster.start_array();
    cluster.start_server(0);
    for (uint32_t node_id = 0; node_id < 3; ++node_id) {
      cluster.start_node(node_id);
    }
    ASSERT_TRUE(cluster.run_until_stable(10s));
    cluster.config.power_fence = {};
    cluster.start_server(1);
    cluster.run_for(1s + GetParam() * 37ms);
    ASSERT_EQ(cluster.disk.get_view().coordinator, 0);
    ASSERT_TRUE(cluster.get_node(0).trusts_lease());
  }

  bool wait_until_absent(uint32_t node_id, Duration timeout) {
    return cluster.run_until([&] { return cluster.has_node_state(node_id, NodeState::kAbsent); },
                             timeout);
  }

  void run_without_array(Task<> task) {
    cluster.get_array().kill(KillMode::kHost);
    cluster.simulator.create_process("operator").run(std::move(task));
  }

  Task<> save_record(Bytes& block) {
    block = (co_await cluster.disk.read(kViewRecordOffset, kBlockBytes)).value();
  }

  Task<> restore_record(const Bytes& block) {
    SimulatedDisk& disk = cluster.disk.get_simulated_disk();
    const Status status = co_await disk.write(kViewRecordOffset, block, Durability::kDurable);
    EXPECT_TRUE(status);
    const uint64_t volume_id = cluster.disk.get_superblock().volume_id;
    const Status record_status = co_await record_stale_leases(disk, volume_id);
    EXPECT_TRUE(record_status);
  }

  TestCluster cluster{2, GetParam()};
  uint32_t power_off_count = 0;
};

TEST_P(TrustedLeaseTest, StoppableNodeNeverTrustsItsLease) {
  start_cluster(ClockMode::kStoppable);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.get_node(0).trusts_lease(); }, 10s));
}

TEST_P(TrustedLeaseTest, ContinuousNodeTrustsItsLeaseFromItsAdmission) {
  start_cluster(ClockMode::kContinuous);
  const TestNode& node = cluster.start_node(3);
  ASSERT_TRUE(cluster.run_until([&] { return node.has_lease(); }, 1s));
  EXPECT_FALSE(cluster.run_until([&] { return !node.trusts_lease(); }, 10s));
}

TEST_P(TrustedLeaseTest, TrustReturnsUnderASuccessor) {
  start_cluster(ClockMode::kContinuous);
  cluster.get_server(cluster.disk.get_view().coordinator).process->kill();
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_node(0).trusts_lease());
  EXPECT_EQ(cluster.get_node(0).admission_count, 1);
}

TEST_P(TrustedLeaseTest, LeaseOfADeposedCoordinatorWithAStoppedClockIsNotTrusted) {
  cluster.may_stop_clocks = true;
  start_cluster(ClockMode::kContinuous);
  TestNode& node = cluster.get_node(0);
  const uint32_t coordinator_id = cluster.disk.get_view().coordinator;
  SimulatedProcess& coordinator = *cluster.get_server(coordinator_id).process;
  const std::string successor_host = TestCluster::get_server_host(1 - coordinator_id);
  for (SimulatedProcess* process : {node.process, &coordinator}) {
    cluster.network.partition(process->get_host(), successor_host);
    cluster.network.partition(process->get_host(), TestCluster::kArrayHost);
  }
  node.process->pause();
  coordinator.pause_with_clock();
  ASSERT_TRUE(wait_until_absent(0, 10s));
  coordinator.resume();
  node.process->resume();
  EXPECT_TRUE(cluster.run_until([&] { return node.has_lease(); }, 1s));
  EXPECT_FALSE(cluster.run_until([&] { return node.trusts_lease(); }, 3s));
}

TEST_P(TrustedLeaseTest, RestoredVolumeWaitsForANodeThatItsRecordOmits) {
  cluster.config.clock_mode = ClockMode::kContinuous;
  ASSERT_TRUE(cluster.start_all(0));
  Bytes block;
  cluster.simulator.create_process("operator").run(save_record(block));
  for (uint32_t node_id = 0; node_id < 3; ++node_id) {
    cluster.start_node(node_id);
  }
  cluster.run_for(3s + GetParam() * 37ms);
  for (uint32_t node_id = 0; node_id < 3; ++node_id) {
    cluster.get_node(node_id).process->pause();
    cluster.network.isolate(TestCluster::get_node_host(node_id));
  }
  cluster.get_server(0).process->kill();
  cluster.get_server(1).process->kill();
  cluster.mark_stores.clear();
  run_without_array(restore_record(block));
  cluster.start_array();
  cluster.start_server(0);
  cluster.start_server(1);
  const TestNode& node = cluster.start_node(3);
  EXPECT_TRUE(cluster.get_node(0).trusts_lease());
  EXPECT_TRUE(cluster.run_until([&] { return node.has_lease(); }, 10s));
}

TEST_P(TrustedLeaseTest, SuccessorWithoutAPowerFenceReadmitsNodesWithoutTrust) {
  start_power_fenced_cluster();
  cluster.get_server(0).process->kill();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_node(0).admission_count, 2);
  EXPECT_TRUE(cluster.get_node(0).has_lease());
  EXPECT_FALSE(cluster.get_node(0).trusts_lease());
  cluster.get_node(0).process->pause_with_clock();
  EXPECT_TRUE(wait_until_absent(0, 4s));
}

TEST_P(TrustedLeaseTest, SuccessorWithoutAPowerFenceKeepsTheLocksOfAStoppedMachine) {
  start_power_fenced_cluster();
  TestNode& node = cluster.get_node(0);
  node.process->pause_with_clock();
  cluster.get_server(0).process->kill();
  EXPECT_FALSE(wait_until_absent(0, 30s));
  cluster.get_array().kill();
  cluster.start_array();
  cluster.start_server(0);
  cluster.run_for(30s);
  EXPECT_NE(cluster.disk.get_view().needs_full_replay, 0);
  EXPECT_TRUE(node.trusts_lease());
  node.process->resume();
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.run_until_stable(5s));
}

TEST_P(TrustedLeaseTest, SecondProcessOnAResumedMachineWaitsForTheLeaseOfTheFirst) {
  start_power_fenced_cluster();
  SimulatedProcess& first_process = *cluster.get_node(0).process;
  first_process.pause_with_clock();
  ASSERT_TRUE(cluster.run_until([&] { return power_off_count > 0; }, 10s));
  first_process.resume();
  first_process.pause();
  cluster.clock_source = &first_process;
  const TestNode& second_node = cluster.start_node(0, "second");
  EXPECT_TRUE(cluster.run_until([&] { return second_node.has_lease(); }, 5s));
}

TEST_P(TrustedLeaseTest, RestartedProcessWaitsOnlyOneLease) {
  start_power_fenced_cluster();
  cluster.clock_source = cluster.get_node(0).process;
  cluster.clock_source->kill();
  const TestNode& node = cluster.start_node(0);
  EXPECT_TRUE(cluster.run_until([&] { return node.trusts_lease(); },
                                cluster.config.lease * 5 / 4 + cluster.replay_duration));
  EXPECT_EQ(power_off_count, 0);
}

TEST_P(TrustedLeaseTest, ProcessOnAnotherMachineWaitsForThePowerOffOfTheFirst) {
  start_power_fenced_cluster();
  TestNode& first_node = cluster.get_node(0);
  first_node.process->pause_with_clock();
  const TestNode& second_node = cluster.start_node(0, "replacement");
  EXPECT_FALSE(cluster.run_until([&] { return second_node.has_lease(); }, 30s));
  EXPECT_GE(power_off_count, 3);
  first_node.process->resume();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.has_node_state(0, NodeState::kActive); }, 5s));
}

TEST_P(TrustedLeaseTest, SuccessorWithoutAPowerFenceAdmitsNoProcessOnAnotherMachine) {
  start_power_fenced_cluster();
  cluster.get_node(0).process->pause_with_clock();
  cluster.get_server(0).process->kill();
  const TestNode& second_node = cluster.start_node(0, "replacement");
  EXPECT_FALSE(cluster.run_until([&] { return second_node.has_lease(); }, 30s));
}

// Both lock servers have a power fence that works, and a backup precedes the admission of all
// nodes.
class PowerFencedLeaseTest : public TrustedLeaseTest {
 protected:
  void SetUp() override {
    cluster.may_stop_clocks = true;
    cluster.config.power_fence.power_off = [this](uint32_t node_id) -> Task<Status> {
      powered_off_node_ids.push_back(node_id);
      cluster.get_node(node_id).process->kill();
      co_return Status();
    };
    ASSERT_TRUE(cluster.start_all(0));
    cluster.simulator.create_process("operator").run(save_record(backup));
    for (uint32_t node_id = 0; node_id < 5; ++node_id) {
      cluster.start_node(node_id);
    }
    cluster.run_for(3s + GetParam() * 37ms);
    ASSERT_TRUE(cluster.get_node(0).trusts_lease());
  }

  void stop_servers() {
    cluster.get_array().kill();
    cluster.get_server(0).process->kill();
    cluster.get_server(1).process->kill();
  }

  void start_servers() {
    cluster.start_array();
    cluster.start_server(0);
    cluster.start_server(1);
  }

  void restore_backup() {
    run_without_array(restore_record(backup));
    cluster.disk.get_simulated_disk().write_immediately(
        kIncarnationOffset, encode_incarnation(cluster.disk.get_superblock(), 1));
  }

  Bytes backup;
  std::vector<uint32_t> powered_off_node_ids;
};

TEST_P(PowerFencedLeaseTest, RestartOfAllServersTellsARestartedNodeFromAMovedOne) {
  cluster.get_node(0).process->pause_with_clock();
  cluster.get_node(1).process->kill();
  stop_servers();
  start_servers();
  const TestNode& moved_node = cluster.start_node(0, "replacement");
  const TestNode& restarted_node = cluster.start_node(1);
  EXPECT_TRUE(
      cluster.run_until([&] { return moved_node.has_lease() && restarted_node.has_lease(); }, 20s));
  EXPECT_THAT(powered_off_node_ids, testing::ElementsAre(0));
}

TEST_P(PowerFencedLeaseTest, RestoredVolumePowersOffOnlyAStoppedMachineThatItsRecordOmits) {
  // Node 1 crashes, is restarted and leaves. Node 2 is powered off. Node 3 crashes with the
  // servers, and is restarted. Node 4 keeps running.
  cluster.get_node(1).process->kill();
  cluster.get_node(2).process->pause_with_clock();
  cluster.start_node(1).should_leave = true;
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_node(1).has_left);
  cluster.get_node(0).process->pause_with_clock();
  cluster.get_node(3).process->kill();
  stop_servers();
  restore_backup();
  start_servers();
  const TestNode& restarted_node = cluster.start_node(3);
  EXPECT_TRUE(cluster.run_until([&] { return restarted_node.has_lease(); }, 20s));
  EXPECT_THAT(powered_off_node_ids, testing::ElementsAre(2, 0));

  stop_servers();
  start_servers();
  EXPECT_TRUE(cluster.run_until([&] { return restarted_node.admission_count == 2; }, 20s));
  EXPECT_THAT(powered_off_node_ids, testing::ElementsAre(2, 0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerFencedLeaseTest, testing::Range<uint64_t>(1, 6));
INSTANTIATE_TEST_SUITE_P(Seeds, TrustedLeaseTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace tandemfs
