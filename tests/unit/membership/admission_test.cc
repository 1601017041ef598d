// Starting, joining, leaving, and the refusals of misconfigured processes.

#include <gmock/gmock.h>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void leave_all_nodes(TestCluster& cluster, uint32_t node_count) {
  for (uint32_t node_id = 0; node_id < node_count; ++node_id) {
    TestNode& node = cluster.get_node(node_id);
    node.should_leave = true;
    ASSERT_TRUE(cluster.run_until([&] { return node.has_left; }, 100ms));
    EXPECT_TRUE(cluster.has_node_state(node_id, NodeState::kAbsent));
  }
}

void kill_all_servers(TestCluster& cluster) {
  for (uint32_t server_id = 0; server_id < cluster.config.lock_servers.size(); ++server_id) {
    cluster.get_server(server_id).process->kill();
  }
}

Error wait_for_join_error(TestCluster& cluster, const TestNode& node) {
  EXPECT_TRUE(cluster.run_until([&] { return node.join_error.has_value(); }, 2s));
  return node.join_error.value_or(Error{});
}

Error wait_for_server_failure(TestCluster& cluster, const TestServer& server) {
  EXPECT_TRUE(cluster.run_until([&] { return server.failure.has_value(); }, 2s));
  return server.failure.value_or(Error{});
}

TEST(Admission, ColdStartBatchesSixtyFourNodesIntoFewViews) {
  TestCluster cluster(4);
  const Duration start_time = cluster.simulator.get_elapsed_time();
  ASSERT_TRUE(cluster.start_all(64));
  EXPECT_LT(cluster.simulator.get_elapsed_time() - start_time, 400ms);
  EXPECT_LE(cluster.disk.get_view_count(), 8);
  EXPECT_EQ(cluster.disk.get_view().is_reclaim_paused, 0);

  const uint64_t view_count = cluster.disk.get_view_count();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.disk.get_view_count(), view_count);
}

TEST(Admission, CleanlyStoppedVolumeStartsWithoutLeaseWait) {
  for (const bool restarts_array : {false, true}) {
    TestCluster cluster(3);
    ASSERT_TRUE(cluster.start_all(3));
    leave_all_nodes(cluster, 3);
    kill_all_servers(cluster);
    if (restarts_array) {
      cluster.get_array().kill();
      cluster.disk.get_simulated_disk().lose_power(PowerLossMode::kDropAll);
      cluster.start_array();
    }
    for (uint32_t id = 0; id < 3; ++id) {
      cluster.start_server(id);
      cluster.start_node(id);
    }
    EXPECT_TRUE(cluster.run_until_stable(600ms));
    EXPECT_EQ(cluster.disk.get_view().is_reclaim_paused, 0);
  }
}

TEST(Admission, ClusterRestartsWithFewerLockServersAndAShorterLease) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.start_all(1));
  cluster.get_node(0).process->pause();
  kill_all_servers(cluster);
  cluster.config.lock_servers.resize(1);
  cluster.config.lease = 200ms;
  cluster.start_server(0);
  const TestNode& node = cluster.start_node(0, "replacement");
  EXPECT_TRUE(cluster.run_until([&] { return node.has_lease(); }, 4s));
}

TEST(Admission, NodeWaitsForServersThatStartLater) {
  TestCluster cluster(2);
  cluster.start_node(0);
  cluster.run_for(3s);
  cluster.start_server(1);
  cluster.run_for(3s);
  cluster.start_array();
  EXPECT_TRUE(cluster.run_until_stable(400ms));
}

TEST(Admission, SameProcessRejoinsWithoutLeaseWait) {
  TestCluster cluster(2);
  ASSERT_TRUE(cluster.start_all(1));
  cluster.run_for(1s);
  cluster.network.reset_connections("node0", TestCluster::kArrayHost);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_node(0).admission_count == 2; }, 600ms));
}

TEST(Admission, NewProcessWaitsForTheLeaseOfAPausedOneWhichIsThenRefused) {
  TestCluster cluster(2);
  ASSERT_TRUE(cluster.start_all(1));
  TestNode& original = cluster.get_node(0);
  original.process->pause();
  const TestNode& replacement = cluster.start_node(0, "replacement");
  ASSERT_TRUE(cluster.run_until([&] { return replacement.has_lease(); }, 3s));
  original.process->resume();
  EXPECT_EQ(wait_for_join_error(cluster, original).code, EEXIST);
  EXPECT_FALSE(replacement.has_lost_lease);
}

TEST(Admission, AdmissionWaitsForASlowFlushWhileLeasesContinue) {
  TestCluster cluster(2);
  ASSERT_TRUE(cluster.start_all(1));
  cluster.disk.set_flush_delay(5s);
  const uint32_t coordinator = cluster.disk.get_view().coordinator;
  const TestNode& node = cluster.start_node(1);
  EXPECT_FALSE(cluster.run_until([&] { return node.has_lease(); }, 4s));
  EXPECT_TRUE(cluster.run_until([&] { return node.has_lease(); }, 2s));
  EXPECT_FALSE(cluster.get_node(0).has_lost_lease);
  EXPECT_EQ(cluster.disk.get_view().coordinator, coordinator);
}

TEST(Refusal, DuplicateNodeId) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.start_all(2));
  const Error error = wait_for_join_error(cluster, cluster.start_node(1, "duplicate"));
  EXPECT_EQ(error.code, EEXIST);
  EXPECT_THAT(error.message, HasSubstr("node id 1"));
  EXPECT_FALSE(cluster.get_node(1).has_lost_lease);
}

TEST(Refusal, DuplicateLockServerId) {
  TestCluster cluster(3);
  ASSERT_TRUE(cluster.start_all(2));
  const uint64_t view_count = cluster.disk.get_view_count();
  for (uint32_t server_id = 0; server_id < 3; ++server_id) {
    const TestServer& duplicate = cluster.start_server(server_id, "duplicate");
    EXPECT_EQ(wait_for_server_failure(cluster, duplicate).code, EEXIST);
    EXPECT_FALSE(cluster.get_server(server_id).failure);
  }
  EXPECT_EQ(cluster.disk.get_view_count(), view_count);
}

TEST(Refusal, NodeIdBeyondTheSlotCount) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.start_all(1));
  for (const uint32_t node_id : {CheckedDisk::kSlotCount, kMaxNodeCount, UINT32_MAX}) {
    const Error error = wait_for_join_error(cluster, cluster.start_node(node_id));
    EXPECT_EQ(error.code, EINVAL);
    EXPECT_THAT(error.message, HasSubstr("64 slots"));
  }
}

TEST(Refusal, DifferentLease) {
  for (const Duration lease : {Duration(200ms), Duration(4s)}) {
    TestCluster cluster(2);
    ASSERT_TRUE(cluster.start_all(1));
    const uint32_t follower_id = 1 - cluster.disk.get_view().coordinator;
    cluster.get_server(follower_id).process->kill();
    cluster.config.lease = lease;
    EXPECT_EQ(wait_for_join_error(cluster, cluster.start_node(1)).code, EINVAL);
    EXPECT_EQ(wait_for_server_failure(cluster, cluster.start_server(follower_id)).code, EINVAL);
    EXPECT_FALSE(cluster.get_node(0).has_lost_lease);
  }
}

TEST(LeaseChange, LongerLeaseIsAwaitedAcrossRestartsOfTheLockServer) {
  TestCluster cluster(1, /*seed=*/1, /*lease=*/30s);
  ASSERT_TRUE(cluster.start_all(1));
  const TestNode& old_node = cluster.get_node(0);
  old_node.process->pause();
  cluster.network.isolate(TestCluster::get_node_host(0));
  cluster.get_server(0).process->kill();
  cluster.get_array().kill(KillMode::kHost);
  cluster.config.lease = 1s;
  cluster.replay_duration = 200ms;
  cluster.start_array();
  SimulatedProcess& first_server = *cluster.start_server(0).process;
  cluster.run_for(3s);
  first_server.kill();
  cluster.start_server(0);
  const TestNode& new_node = cluster.start_node(1);
  ASSERT_TRUE(old_node.has_lease());
  ASSERT_TRUE(cluster.run_until([&] { return new_node.has_lease(); }, 40s));
  EXPECT_FALSE(old_node.has_lease());
}

TEST(Refusal, InvalidConfiguration) {
  TestCluster cluster(1);
  EXPECT_EQ(wait_for_server_failure(cluster, cluster.start_server(1)).code, EINVAL);
  cluster.config.lease = {};
  EXPECT_EQ(wait_for_server_failure(cluster, cluster.start_server(0)).code, EINVAL);
  EXPECT_EQ(wait_for_join_error(cluster, cluster.start_node(0)).code, EINVAL);
}

TEST(Refusal, WrongKey) {
  TestCluster cluster(2);
  ASSERT_TRUE(cluster.start_all(1));
  cluster.cluster_key = 1;
  EXPECT_EQ(wait_for_join_error(cluster, cluster.start_node(1)).code, EACCES);
  EXPECT_EQ(wait_for_server_failure(cluster, cluster.start_server(1, "other")).code, EACCES);
}

TEST(Refusal, ForeignOrNewerImageIsNeverWritten) {
  for (const bool is_newer : {false, true}) {
    TestCluster cluster(1);
    Superblock superblock = cluster.disk.get_superblock();
    ++superblock.format_version;
    SimulatedDisk& disk = cluster.disk.get_simulated_disk();
    disk.write_immediately(0, is_newer ? encode_superblock(superblock) : Bytes(kSectorBytes, 'x'));
    const Error expected =
        decode_superblock(disk.read_immediately(0, kSectorBytes), disk.get_size()).error();
    const uint64_t write_count = disk.get_statistics().write_count;
    cluster.start_array();
    EXPECT_EQ(wait_for_server_failure(cluster, cluster.start_server(0)).message, expected.message);
    EXPECT_EQ(disk.get_statistics().write_count, write_count);
  }
}

Task<bool> is_closed_after_frame(Network& network, Endpoint endpoint, uint16_t type, Bytes body) {
  const auto stream = co_await connect_to_service(network, endpoint, Service::kMembership);
  send_frame(*stream.value(), type, body);
  co_return !co_await receive_frame(**stream);
}

TEST(Refusal, MalformedFrameClosesOnlyItsConnection) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.start_all(1));
  const auto heartbeat_type = static_cast<uint16_t>(MembershipMessage::kHeartbeat);
  const std::pair<uint16_t, Bytes> frames[] = {
      {999, {}}, {heartbeat_type, Bytes(3)}, {heartbeat_type, Bytes(sizeof(Heartbeat), 0xff)}};
  for (const auto& [type, body] : frames) {
    EXPECT_TRUE(
        cluster.simulator.run(is_closed_after_frame(cluster.simulator.get_main_process(),
                                                    cluster.config.lock_servers[0], type, body),
                              100ms));
  }
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.get_node(0).has_lost_lease);
}

}  // namespace
}  // namespace tandemfs
