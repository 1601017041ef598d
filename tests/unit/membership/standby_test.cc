// When a standby takes over, and how soon the cluster then finds it. model/ownership.pml covers the
// takeover itself.

#include <gmock/gmock.h>

#include "block/storage/volume_ownership.h"
#include "known_bugs/known_bug.h"
#include "membership/standby_monitor.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr const char* kOwnerHost = TestCluster::kArrayHost;
constexpr const char* kStandbyHost = "standby";

class StandbyMonitorTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    cluster.config.second_block_server = Endpoint{kStandbyHost, cluster.config.block_server.port};
    cluster.replay_duration = 100ms;
    std::ranges::copy(std::string_view("tandemow"), owner.magic.begin());
    owner.update_checksum();
    ASSERT_TRUE(cluster.start_all(3));
    standby = &cluster.simulator.create_process(kStandbyHost, {});
    standby->spawn(run_standby());
    cluster.run_for(cluster.simulator.get_random().draw_duration(1s, 2s));
  }

  void TearDown() override { cluster.simulator.kill_all_processes(); }

  Result<SharedVolumeState> read_volume() {
    const Bytes block =
        cluster.disk.get_simulated_disk().read_immediately(kViewRecordOffset, kBlockBytes);
    const uint64_t volume_id = cluster.disk.get_superblock().volume_id;
    SharedVolumeState state{owner,
                            volume_id,
                            cluster.disk.get_incarnation(),
                            decode_view_record(block, volume_id),
                            replay_progress,
                            owner_probe};
    return replacement_state.value_or(state);
  }

  Task<> monitor_owner(SimulatedProcess& process) {
    StandbyMonitor monitor(
        process, cluster.config, *cluster.config.second_block_server,
        [this] { return read_volume(); },
        [this](Durability durability) { return probe_writes(durability); });
    cause = co_await monitor.wait_for_takeover();
  }

  // The fence tells no peer, as a loss of power does not.
  Task<> run_standby() {
    co_await monitor_owner(*standby);
    cluster.network.isolate(kOwnerHost);
    cluster.get_array().pause();
    co_await sleep_for(kShortOwnerLeaseDuration * 9 / 8);
    cluster.start_array(kStandbyHost);
  }

  void expect_failover_within(Duration timeout) { EXPECT_TRUE(wait_for_failover(timeout)); }

  // Returns whether the failover has taken at most 3 s.
  bool is_failover_in_time(Duration timeout) {
    const Duration start_time = cluster.simulator.get_elapsed_time();
    expect_failover_within(timeout);
    return cluster.simulator.get_elapsed_time() - start_time <= 3s;
  }

  bool wait_for_failover(Duration timeout) {
    const uint64_t boot_id = cluster.disk.get_view().boot_id;
    return cluster.run_until(
        [&] {
          const View& view = cluster.disk.get_view();
          return view.boot_id != boot_id && view.needs_full_replay == 0 && cluster.is_stable();
        },
        timeout);
  }

  void expect_no_takeover() {
    cluster.run_for(20s);
    EXPECT_FALSE(cause);
  }

  TestCluster cluster{3, GetParam()};
  SimulatedProcess* standby = nullptr;
  OwnerRecord owner{.token = 1, .state = OwnerState::kOwned, .accepts_standby = 1};
  std::function<Status(Durability)> probe_writes = [](Durability) { return Status(); };
  uint64_t replay_progress = 0;
  uint64_t owner_probe = 0;
  std::optional<SharedVolumeState> replacement_state;
  std::optional<TakeoverCause> cause;
};

TEST_P(StandbyMonitorTest, KilledOwnerIsReplaced) {
  cluster.get_array().kill();
  expect_failover_within(2500ms);
  EXPECT_EQ(cause, TakeoverCause::kSilentOwner);
}

TEST_P(StandbyMonitorTest, OwnerIsReplacedOnlyOnceItsReplayStopsAdvancing) {
  cluster.get_array().kill();
  for (; replay_progress < 40; ++replay_progress) {
    cluster.run_for(500ms);
  }
  EXPECT_FALSE(cause);
  EXPECT_TRUE(wait_for_failover(6s));
}

TEST_P(StandbyMonitorTest, PausedOwnerIsReplacedBeforeItsConnectionsTimeOut) {
  cluster.get_array().pause();
  expect_failover_within(2500ms);
}

TEST_P(StandbyMonitorTest, OwnerBehindOneWayLinksToTheLockServersIsReplaced) {
  for (uint32_t id = 0; id < 3; ++id) {
    const std::string server = TestCluster::get_server_host(id);
    if (cluster.simulator.get_random().draw_duration(0s, 2s) < 1s) {
      cluster.network.partition_one_way(kOwnerHost, server);
    } else {
      cluster.network.partition_one_way(server, kOwnerHost);
    }
  }
  expect_failover_within(3s);
}

TEST_P(StandbyMonitorTest, OwnerThatMostNodesCannotReachIsReplaced) {
  cluster.network.partition(kOwnerHost, TestCluster::get_node_host(0));
  cluster.network.partition_one_way(kOwnerHost, TestCluster::get_node_host(1));
  const bool is_in_time = is_failover_in_time(6s);
  EXPECT_EQ(cause, TakeoverCause::kUnreachableOwner);
  EXPECT_TRUE(is_in_time);
}

// Every node can reach the standby's host.
TEST_P(StandbyMonitorTest, OwnerThatOneNodeCannotReachIsReplaced) {
  cluster.network.partition(kOwnerHost, TestCluster::get_node_host(0));
  EXPECT_TRUE(wait_for_failover(20s));
}

TEST_P(StandbyMonitorTest, OwnerThatOneNodeCannotReachIsReplacedWithinTheStallLimit) {
  cluster.network.partition(kOwnerHost, TestCluster::get_node_host(0));
  const bool is_in_time = is_failover_in_time(20s);
  EXPECT_KNOWN_BUG(743, is_in_time);
}

TEST_P(StandbyMonitorTest, NodeAndLockServerThatDieWithTheOwnerDoNotProlongTheFailover) {
  cluster.get_array().kill();
  cluster.get_node(0).process->kill(KillMode::kHost);
  cluster.get_server(cluster.disk.get_view().coordinator).process->kill(KillMode::kHost);
  const bool is_in_time = is_failover_in_time(20s);
  EXPECT_KNOWN_BUG(741, is_in_time);
}

TEST_P(StandbyMonitorTest, OwnerThatCannotWriteIsReplaced) {
  cluster.disk.get_simulated_disk().set_writes_failing(true);
  EXPECT_TRUE(cluster.run_until([&] { return cause.has_value(); }, 20s));
}

TEST_P(StandbyMonitorTest, SlowOwnerIsReplaced) {
  cluster.network.set_queue_delay(kOwnerHost, 300ms);
  EXPECT_TRUE(cluster.run_until([&] { return cause.has_value(); }, 20s));
}

TEST_P(StandbyMonitorTest, NodeThatDiesWithTheOwnerDoesNotProlongTheFailover) {
  cluster.get_array().kill();
  cluster.get_node(0).process->kill(KillMode::kHost);
  EXPECT_TRUE(is_failover_in_time(6s));
}

// A lock server's new process does not know the writes of the one that the record lists.
TEST_P(StandbyMonitorTest, FailoverWaitsAWholeLeaseUnlessAllLockServersReport) {
  cluster.get_array().kill();
  cluster.get_node(0).process->kill(KillMode::kHost);
  const uint32_t coordinator = cluster.disk.get_view().coordinator;
  cluster.get_server(coordinator).process->kill();
  cluster.start_server(coordinator);
  const uint64_t boot_id = cluster.disk.get_view().boot_id;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.disk.get_view().boot_id != boot_id; }, 10s));
  EXPECT_FALSE(
      cluster.run_until([&] { return cluster.disk.get_view().needs_full_replay == 0; }, 1300ms));
}

// The node renews its lease until the fence, and TestCluster checks that it does not outlast the
// replay.
TEST_P(StandbyMonitorTest, FailoverWaitsForTheLeaseOfANodeThatIsCutOffAtTheFence) {
  cluster.network.partition(kOwnerHost, TestCluster::get_node_host(0));
  ASSERT_TRUE(cluster.run_until([&] { return cause.has_value(); }, 20s));
  cluster.network.isolate(TestCluster::get_node_host(1));
  const uint64_t boot_id = cluster.disk.get_view().boot_id;
  EXPECT_TRUE(cluster.run_until(
      [&] {
        const View& view = cluster.disk.get_view();
        return view.boot_id != boot_id && view.needs_full_replay == 0;
      },
      5s));
}

TEST_P(StandbyMonitorTest, OwnerStaysIfAnotherNodeCannotReachTheStandby) {
  cluster.network.partition(kOwnerHost, TestCluster::get_node_host(0));
  cluster.network.partition(kStandbyHost, TestCluster::get_node_host(1));
  expect_no_takeover();
}

// Bug 946. A refusal takes one round trip, and the handshake with the owner several.
TEST_P(StandbyMonitorTest, OwnerStaysIfANodeIsEquallySlowToBothHosts) {
  const std::string node_host = TestCluster::get_node_host(0);
  cluster.network.partition(kOwnerHost, node_host);
  cluster.run_for(1500ms);
  cluster.network.heal_all();
  for (const char* host : {kOwnerHost, kStandbyHost}) {
    cluster.network.set_link_delay(node_host, host, 200ms);
  }
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, ShortFaultsChangeNothing) {
  cluster.network.partition(kOwnerHost, TestCluster::get_node_host(0));
  cluster.run_for(3s);
  cluster.network.heal_all();
  cluster.run_for(3s);
  cluster.network.set_queue_delay(kOwnerHost, 300ms);
  cluster.run_for(3s);
  cluster.network.set_queue_delay(kOwnerHost, 0ms);
  cluster.run_for(3s);
  cluster.disk.get_simulated_disk().set_writes_failing(true);
  cluster.run_for(3s);
  cluster.disk.get_simulated_disk().set_writes_failing(false);
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, OwnerStaysIfNeitherHostCanWrite) {
  cluster.disk.get_simulated_disk().set_writes_failing(true);
  probe_writes = [](Durability durability) -> Status {
    return durability == Durability::kDurable ? make_error(EIO) : Status();
  };
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, OwnerStaysWhileItPassesTheSameProbeAsTheStandby) {
  cluster.disk.get_simulated_disk().set_writes_failing(true);
  for (; owner_probe < 40; ++owner_probe) {
    cluster.run_for(500ms);
  }
  EXPECT_FALSE(cause);
  cluster.run_for(5s);
  EXPECT_EQ(cause, TakeoverCause::kUnwritableOwner);
}

TEST_P(StandbyMonitorTest, SlowOwnerStaysIfTheStandbyIsSlowToo) {
  cluster.network.set_queue_delay(kOwnerHost, 300ms);
  cluster.network.set_queue_delay(kStandbyHost, 100ms);
  expect_no_takeover();
}

// A pause of the standby stands for its blocking reads.
TEST_P(StandbyMonitorTest, OwnerStaysIfTheArrayIsSlow) {
  cluster.network.set_queue_delay(kOwnerHost, 300ms);
  for (int poll_index = 0; poll_index < 100; ++poll_index) {
    standby->pause();
    cluster.run_for(150ms);
    standby->resume();
    cluster.run_for(50ms);
  }
  EXPECT_FALSE(cause);
}

TEST_P(StandbyMonitorTest, FaultThatOutlastsAFailoverCausesNoSecondOne) {
  cluster.network.partition(kOwnerHost, TestCluster::get_node_host(0));
  ASSERT_TRUE(wait_for_failover(20s));
  cause.reset();
  SimulatedProcess& former_owner = cluster.simulator.create_process("former-owner", {});
  former_owner.spawn(monitor_owner(former_owner));
  const auto run_with_slow_owner = [&](Duration duration) {
    cluster.network.set_queue_delay(kStandbyHost, 300ms);
    std::ignore = cluster.run_until([&] { return cause.has_value(); }, duration);
    cluster.network.set_queue_delay(kStandbyHost, 0ms);
  };
  run_with_slow_owner(90s);
  EXPECT_FALSE(cause);
  cluster.run_for(65s);
  run_with_slow_owner(20s);
  EXPECT_EQ(cause, TakeoverCause::kSlowOwner);
}

TEST_P(StandbyMonitorTest, RestoredCopyIsNotServedWhenTheOwnerOfTheOriginalStops) {
  replacement_state = *read_volume();
  replacement_state->owner = {};
  ++replacement_state->incarnation;
  expect_no_takeover();
  cluster.get_array().kill();
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, NodesThatReachNeitherHostChangeNothing) {
  for (const uint32_t id : {0, 1, 2}) {
    cluster.network.partition(kOwnerHost, TestCluster::get_node_host(id));
    cluster.network.partition(kStandbyHost, TestCluster::get_node_host(id));
  }
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, ReleasedVolumeIsTakenWithoutATimeout) {
  cluster.get_array().kill();
  owner.state = OwnerState::kReleased;
  owner.update_checksum();
  cluster.run_for(100ms);
  EXPECT_EQ(cause, TakeoverCause::kReleased);
}

TEST_P(StandbyMonitorTest, TimeoutFollowsAChangeOfTheLease) {
  cluster.config.lease = 20s;
  for (const uint32_t id : {0, 1, 2}) {
    cluster.get_node(id).process->kill();
    cluster.get_server(id).process->kill();
    cluster.start_server(id);
  }
  cluster.run_for(60s);
  cluster.get_array().pause();
  cluster.run_for(6s);
  EXPECT_FALSE(cause);
  cluster.run_for(6s);
  EXPECT_EQ(cause, TakeoverCause::kSilentOwner);
}

TEST_P(StandbyMonitorTest, OwnerThatRestartsInTimeKeepsTheVolume) {
  cluster.get_array().kill();
  cluster.run_for(500ms);
  cluster.start_array();
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, PartitionOfTheStandbyChangesNothing) {
  cluster.network.partition(kOwnerHost, kStandbyHost);
  expect_no_takeover();
  cluster.network.isolate(kStandbyHost);
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, OwnerThatServesOneLockServerKeepsTheVolume) {
  for (const uint32_t id : {0, 1, 2}) {
    if (id != cluster.disk.get_view().coordinator) {
      cluster.network.partition(kOwnerHost, TestCluster::get_server_host(id));
    }
  }
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, PauseOfAllLockServersIsNotTheOwnersSilence) {
  for (const uint32_t id : {0, 1, 2}) {
    cluster.get_server(id).process->pause();
  }
  cluster.run_for(5s);
  for (const uint32_t id : {0, 1, 2}) {
    cluster.get_server(id).process->resume();
  }
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, TakeoverWaitsForAMajorityOfTheLockServers) {
  cluster.network.partition(kStandbyHost, TestCluster::get_server_host(0));
  cluster.network.partition(kStandbyHost, TestCluster::get_server_host(1));
  cluster.get_array().kill();
  expect_no_takeover();
  cluster.network.heal_all();
  expect_failover_within(3s);
}

TEST_P(StandbyMonitorTest, OfflineToolIsNotFenced) {
  cluster.get_array().kill();
  owner.accepts_standby = 0;
  owner.update_checksum();
  expect_no_takeover();
}

TEST_P(StandbyMonitorTest, OwnerOfACopyOrOfAnotherVolumeIsNotFenced) {
  const SharedVolumeState copy = *read_volume();
  cluster.run_for(2s);
  replacement_state = copy;
  cluster.get_array().kill();
  expect_no_takeover();
  replacement_state.reset();
  replacement_state = *read_volume();
  ++replacement_state->volume_id;
  expect_no_takeover();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StandbyMonitorTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace tandemfs
