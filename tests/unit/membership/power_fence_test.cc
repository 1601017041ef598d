// A paused node stands for one with a frozen clock: it would resume with its admission.

#include <gmock/gmock.h>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kNodeCount = 4;
constexpr Duration kPowerOffTimeout = 5s;

class PowerFenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    cluster.config.power_fence = {[this](uint32_t node_id) { return power_off_node(node_id); },
                                  kPowerOffTimeout};
    ASSERT_TRUE(cluster.start_all(kNodeCount));
    cluster.run_for(1s + GetParam() * 23ms);
  }

  Task<Status> power_off_node(uint32_t node_id) {
    attempted_node_ids.push_back(node_id);
    co_await sleep_for(power_off_duration);
    if (!is_switch_reachable) {
      co_return make_error(EIO, "injected power-fence failure");
    }
    cluster.get_node(node_id).process->kill();
    co_return Status();
  }

  bool wait_for_reassignment(uint32_t node_id, Duration timeout) {
    return cluster.run_until(
        [&] {
          return cluster.disk.get_view().needs_full_replay == 0 &&
                 !cluster.has_node_state(node_id, NodeState::kActive) &&
                 !cluster.has_node_state(node_id, NodeState::kRecovering);
        },
        timeout);
  }

  void expect_reassignment_only_after_power_off(uint32_t node_id) {
    ASSERT_FALSE(wait_for_reassignment(node_id, 30s));
    EXPECT_GE(attempted_node_ids.size(), 3);
    is_switch_reachable = true;
    power_off_duration = 1s;
    ASSERT_TRUE(wait_for_reassignment(node_id, kPowerOffTimeout + 4s));
    EXPECT_FALSE(cluster.get_node(node_id).process->is_alive());
    EXPECT_TRUE(cluster.run_until_stable(2s));
    EXPECT_THAT(attempted_node_ids, Each(node_id));
  }

  void expect_no_power_fence() {
    cluster.run_for(20s);
    EXPECT_TRUE(cluster.run_until_stable(1s));
    EXPECT_THAT(attempted_node_ids, IsEmpty());
  }

  void wait_for_attempt() {
    ASSERT_TRUE(cluster.run_until([&] { return !attempted_node_ids.empty(); }, 6s));
  }

  SimulatedProcess& get_coordinator() {
    return *cluster.get_server(cluster.disk.get_view().coordinator).process;
  }

  void restart_servers_in_turn() {
    for (uint32_t server_id = 0; server_id < cluster.config.lock_servers.size(); ++server_id) {
      cluster.get_server(server_id).process->kill();
      cluster.run_for(1s);
      cluster.start_server(server_id);
      cluster.run_for(1s);
    }
  }

  void restart_array(bool tears_view_record = false) {
    cluster.get_array().kill();
    cluster.disk.get_simulated_disk().lose_power();
    if (tears_view_record) {
      cluster.disk.get_simulated_disk().write_immediately(kViewRecordOffset,
                                                          Bytes(kSectorBytes, 0xee));
    }
    cluster.start_array();
  }

  std::vector<uint32_t> attempted_node_ids;
  Duration power_off_duration = 1s;
  bool is_switch_reachable = false;
  TestCluster cluster{3, GetParam()};
};

Task<> send_admission_reports(Network& network, Endpoint endpoint, AdmissionReport report) {
  const auto stream =
      (co_await connect_to_service(network, endpoint, Service::kAdmissionReport)).value();
  do {
    co_await sleep_for(200ms);
    stream->send(get_struct_bytes(report));
  } while (co_await receive_admission_report(*stream));
}

TEST_P(PowerFenceTest, AdmissionReportSparesOnlyTheAdmissionThatItEnds) {
  is_switch_reachable = true;
  SimulatedProcess& reporter = cluster.simulator.create_process("reporter", {});
  // Node 0 has ended its admission, node 1 has not, and the report for node 2 is another process's.
  for (const uint16_t node_id : {0, 1, 2}) {
    cluster.get_node(node_id).process->pause();
    const NodeIdentity identity = cluster.get_node(node_id).identity.value();
    const AdmissionReport report{.instance = identity.instance + (node_id == 2 ? 1000 : 0),
                                 .join_count = identity.join_count + (node_id == 1 ? 0 : 1),
                                 .node_id = node_id};
    for (const Endpoint& endpoint : cluster.config.lock_servers) {
      reporter.spawn(send_admission_reports(reporter, endpoint, report));
    }
  }
  cluster.run_for(20s);
  EXPECT_THAT(attempted_node_ids, ElementsAre(2, 1));
  EXPECT_TRUE(wait_for_reassignment(0, 1s));
}

TEST_P(PowerFenceTest, FailedCommandIsRetriedAndLocksStayHeld) {
  cluster.get_node(0).process->pause();
  expect_reassignment_only_after_power_off(0);
  EXPECT_FALSE(cluster.get_node(1).has_lost_lease);
}

TEST_P(PowerFenceTest, HungCommandTimesOutAndIsRetried) {
  is_switch_reachable = true;
  power_off_duration = kPowerOffTimeout + 1s;
  cluster.get_node(0).process->pause();
  expect_reassignment_only_after_power_off(0);
  EXPECT_FALSE(cluster.get_node(1).has_lost_lease);
}

TEST_P(PowerFenceTest, NodesArePoweredOffConcurrentlyAndOnce) {
  is_switch_reachable = true;
  power_off_duration = 4s;
  cluster.get_node(0).process->pause();
  cluster.network.isolate(TestCluster::get_node_host(1));
  wait_for_attempt();
  cluster.run_for(power_off_duration + 1s);
  EXPECT_TRUE(cluster.has_node_state(0, NodeState::kAbsent));
  EXPECT_TRUE(cluster.has_node_state(1, NodeState::kAbsent));
  restart_array();
  cluster.run_for(20s);
  EXPECT_THAT(attempted_node_ids, testing::UnorderedElementsAre(0, 1));
}

TEST_P(PowerFenceTest, SuccessorRepeatsThePowerFence) {
  cluster.get_node(0).process->pause();
  wait_for_attempt();
  get_coordinator().kill();
  expect_reassignment_only_after_power_off(0);
}

TEST_P(PowerFenceTest, DeposedCoordinatorStartsNoCommand) {
  cluster.get_node(0).process->pause();
  wait_for_attempt();
  cluster.run_for(power_off_duration + 500ms);
  SimulatedProcess& coordinator = get_coordinator();
  coordinator.pause();
  cluster.get_node(0).process->resume();
  cluster.run_for(10s);
  attempted_node_ids.clear();
  coordinator.resume();
  expect_no_power_fence();
}

TEST_P(PowerFenceTest, ArrayRestartAdmitsNobodyBeforeThePowerOff) {
  cluster.get_node(0).process->pause();
  restart_array();
  wait_for_attempt();
  get_coordinator().kill();
  expect_reassignment_only_after_power_off(0);
}

TEST_P(PowerFenceTest, ArrayRestartContinuesAnUnfinishedPowerFence) {
  cluster.get_node(0).process->pause();
  wait_for_attempt();
  restart_array();
  expect_reassignment_only_after_power_off(0);
}

TEST_P(PowerFenceTest, TornViewRecordFencesASilentNodeAndNoDepartedOne) {
  TestNode& departed_node = cluster.get_node(1);
  departed_node.should_leave = true;
  ASSERT_TRUE(cluster.run_until([&] { return departed_node.has_left; }, 1s));
  departed_node.process->kill();
  cluster.get_node(0).process->pause();
  restart_array(/*tears_view_record=*/true);
  expect_reassignment_only_after_power_off(0);
}

TEST_P(PowerFenceTest, NodeThatResumesEndsTheRetriesForThatAdmissionOnly) {
  TestNode& node = cluster.get_node(0);
  node.process->pause();
  wait_for_attempt();
  node.process->resume();
  ASSERT_TRUE(cluster.run_until([&] { return node.admission_count == 2; }, 2s));
  EXPECT_THAT(attempted_node_ids, ElementsAre(0));

  // Its latest heartbeat is still a request to join.
  node.process->pause();
  expect_reassignment_only_after_power_off(0);
}

TEST_P(PowerFenceTest, NodeThatAbandonsItsAdmissionAndExitsIsNotPoweredOff) {
  cluster.network.reset_connections(TestCluster::get_node_host(0), TestCluster::kArrayHost);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.has_node_state(0, NodeState::kRecovering); }, 1s));
  cluster.get_node(0).process->kill();
  EXPECT_TRUE(wait_for_reassignment(0, 2s));
  expect_no_power_fence();
}

TEST_P(PowerFenceTest, NodeThatExitsWhileTheArrayIsDownIsNotPoweredOff) {
  cluster.get_array().kill();
  cluster.run_for(1s);
  cluster.get_node(0).process->kill();
  cluster.run_for(30s);
  cluster.start_array();
  expect_no_power_fence();
}

TEST_P(PowerFenceTest, FinalHeartbeatSurvivesARollingRestartOfTheLockServers) {
  cluster.get_array().kill();
  cluster.run_for(1s);
  cluster.get_node(0).process->kill();
  restart_servers_in_turn();
  cluster.start_array();
  expect_no_power_fence();
}

TEST_P(PowerFenceTest, EarlierHeartbeatOfAPausedLockServerHidesNoFinalOne) {
  auto& paused_server = *cluster.get_server(cluster.config.lock_servers.size() - 1).process;
  paused_server.pause();
  cluster.run_for(4s);
  cluster.get_array().kill();
  cluster.run_for(1s);
  cluster.get_node(0).process->kill();
  cluster.run_for(1s);
  paused_server.resume();
  cluster.run_for(1s);
  restart_servers_in_turn();
  cluster.start_array();
  expect_no_power_fence();
}

TEST_P(PowerFenceTest, CopiedFinalHeartbeatSparesNoSuccessor) {
  cluster.get_array().kill();
  cluster.run_for(1s);
  cluster.get_node(0).process->kill();
  restart_servers_in_turn();
  cluster.start_node(0);
  cluster.start_array();
  expect_no_power_fence();
  cluster.get_node(0).process->pause();
  expect_reassignment_only_after_power_off(0);
}

TEST_P(PowerFenceTest, CopiedFinalHeartbeatOfAMemberPreventsNoPowerOff) {
  cluster.get_node(0).process->kill();
  cluster.get_array().kill();
  restart_servers_in_turn();
  cluster.start_array();
  wait_for_attempt();
  EXPECT_THAT(attempted_node_ids, Each(0));
}

TEST_P(PowerFenceTest, FinalHeartbeatOfAnEarlierProcessSparesNoSuccessor) {
  cluster.get_array().kill();
  cluster.run_for(1s);
  cluster.get_node(0).process->kill();
  cluster.start_node(0);
  cluster.start_array();
  expect_no_power_fence();
  cluster.get_node(0).process->pause();
  expect_reassignment_only_after_power_off(0);
}

TEST_P(PowerFenceTest, MachineOfARestartedNodeIsNotPoweredOff) {
  cluster.get_node(0).process->kill();
  cluster.start_node(0);
  expect_no_power_fence();
}

TEST_P(PowerFenceTest, ArrayRestartPowersOffNoRunningMachine) {
  for (const bool tears_view_record : {false, true}) {
    cluster.get_node(0).process->kill();
    cluster.start_node(0);
    restart_array(tears_view_record);
    expect_no_power_fence();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerFenceTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace tandemfs
