// Failures of nodes, lock servers and connections.

#include "lock_fixture.h"

namespace tandemfs {
namespace {

using FailoverTest = LockFixture;

ResourceId find_resource_of_server(const TestCluster& cluster, uint32_t server_id) {
  ResourceId resource = kResource;
  while (cluster.view.shards[get_shard_index(resource)].lock_server != server_id) {
    ++resource;
  }
  return resource;
}

void restart_server(TestCluster& cluster) {
  cluster.kill_server(0);
  cluster.start_server(0);
}

// FileLockHistory relies on this view to date the server's later answers.
TEST_F(FailoverTest, ServerThatSkippedAnAdmissionSendsTheViewThatEndsIt) {
  TestCluster cluster;
  constexpr uint32_t kSlot = 7;
  cluster.view.nodes[kSlot] = {NodeState::kActive, 1};
  cluster.create_next_view();
  cluster.view.nodes[kSlot] = {NodeState::kAbsent, 2};
  cluster.servers[0]->views.offer_view(cluster.create_next_view());
  cluster.run_until_quiescent();
  EXPECT_EQ(cluster.nodes[0]->views.get_view().epoch, cluster.view.epoch);
}

TEST_F(FailoverTest, RecoveringNodeKeepsHoldsAndLosesRequests) {
  TestCluster cluster;
  cluster.write_version(0, kResource, 4);
  Acquisition other_holder(*cluster.nodes[2], kResource + kShardGroupSize, kExclusive);
  cluster.run_until_quiescent();
  cluster.nodes[0]->client->prefetch(kResource + kShardGroupSize, kExclusive);
  cluster.run_until_quiescent();
  cluster.kill_node(0, KillMode::kHost);
  cluster.publish_view();
  const Acquisition waiter(*cluster.nodes[1], kResource, kShared);
  cluster.run_until_quiescent();
  other_holder.release();
  cluster.write_version(1, kResource + kShardGroupSize, 1);
  EXPECT_FALSE(waiter.is_granted());

  cluster.recover_node(0);
  cluster.publish_view();
  cluster.run_until_quiescent();
  ASSERT_TRUE(waiter.is_granted());
  EXPECT_EQ(cluster.nodes[1]->owner.read_version(kResource, waiter.guard), 4);
}

TEST_F(FailoverTest, ForwardedViewWithNewGenerationDropsOldHolds) {
  TestCluster cluster;
  cluster.write_version(0, kResource, 4);
  cluster.kill_node(0, KillMode::kHost);
  cluster.recover_node(0);
  cluster.admit_node(0);
  EXPECT_EQ(cluster.read_version(1, kResource), 4);
}

TEST_F(FailoverTest, NewOwnerWaitsForEveryReport) {
  TestCluster cluster({.server_count = 2});
  const ResourceId resource = find_resource_of_server(cluster, 0);
  const ResourceId unmoved_resource = find_resource_of_server(cluster, 1);
  cluster.write_version(0, resource, 9);
  cluster.nodes[0]->process.pause();
  cluster.kill_server(0);
  cluster.publish_view();
  const Acquisition waiter(*cluster.nodes[1], resource, kShared);
  cluster.simulator.run_for(1s);
  EXPECT_FALSE(waiter.is_granted());
  EXPECT_EQ(cluster.get_counts(1).rebuilding_shard_count, kShardCount / 2);
  cluster.write_version(2, unmoved_resource, 1);
  cluster.nodes[0]->process.resume();
  cluster.run_until_quiescent();
  ASSERT_TRUE(waiter.is_granted());
  EXPECT_EQ(cluster.nodes[1]->owner.read_version(resource, waiter.guard), 9);
}

TEST_F(FailoverTest, NewOwnerWaitsForRecoveryOfUnreportedNode) {
  TestCluster cluster;
  cluster.kill_node(0);
  restart_server(cluster);
  cluster.publish_view();
  const Acquisition waiter(*cluster.nodes[1], kResource, kShared);
  const BackgroundTask wait(
      cluster.nodes[2]->process,
      cluster.nodes[2]->client->wait_until_sole_holder(kResource + kShardGroupSize));
  cluster.simulator.run_for(1s);
  EXPECT_FALSE(waiter.is_granted() || wait.is_finished());
  cluster.recover_node(0);
  cluster.publish_view();
  cluster.run_until_quiescent();
  EXPECT_TRUE(waiter.is_granted() && wait.is_finished());
}

TEST_F(FailoverTest, LaterAdmissionOrFailureDoesNotCloseAShard) {
  TestCluster cluster;
  cluster.view.nodes[10] = {NodeState::kActive, 1};
  cluster.kill_node(2);
  cluster.publish_view();
  cluster.run_until_quiescent();
  cluster.write_version(0, kResource, 1);
  EXPECT_EQ(cluster.read_version(1, kResource), 1);
}

TEST_F(FailoverTest, DeposedServerGrantsNothingThatConflicts) {
  TestCluster cluster({.server_count = 2});
  const ResourceId resource = find_resource_of_server(cluster, 0);
  cluster.view.lock_server_instances[0] = 0;
  const View new_view = cluster.create_next_view();
  cluster.nodes[1]->views.offer_view(new_view);
  cluster.nodes[2]->views.offer_view(new_view);
  const Acquisition from_new_owner(*cluster.nodes[1], resource, kExclusive);
  Acquisition from_old_owner(*cluster.nodes[0], resource, kExclusive);
  cluster.run_until_quiescent();
  ASSERT_TRUE(from_old_owner.is_granted());
  cluster.nodes[0]->views.offer_view(new_view);
  cluster.run_until_quiescent();
  EXPECT_FALSE(from_new_owner.is_granted());
  from_old_owner.release();
  cluster.run_until_quiescent();
  EXPECT_TRUE(from_new_owner.is_granted());
}

TEST_F(FailoverTest, ServerServesNoShardOfAnotherInstance) {
  TestCluster cluster;
  const uint64_t previous_instance = cluster.view.lock_server_instances[0];
  restart_server(cluster);
  cluster.view.lock_server_instances[0] = previous_instance;
  const Acquisition waiter(*cluster.nodes[0], kResource, kShared);
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.get_counts().connected_node_count, 3);
  EXPECT_FALSE(waiter.is_granted());
}

TEST_F(FailoverTest, NewBootIdWipesLocksAndValues) {
  TestCluster cluster;
  cluster.write_version(0, kResource, 1);
  cluster.read_version(1, kResource);
  ASSERT_EQ(cluster.get_counts().value_count, 1);
  ++cluster.view.boot_id;
  cluster.servers[0]->views.offer_view(cluster.create_next_view());
  cluster.run_until_quiescent();
  const LockCounts counts = cluster.get_counts();
  EXPECT_EQ(counts.lock_count + counts.value_count + counts.connected_node_count, 0);
}

TEST_F(FailoverTest, ReportSpansSeveralFrames) {
  constexpr size_t kLockCount = 2 * kMaxHoldsPerReportFrame + 5;
  TestCluster cluster;
  size_t lock_count = 0;
  for (ResourceId resource = 0; lock_count < kLockCount; ++resource) {
    if (get_shard_index(resource) == 0) {
      cluster.nodes[0]->client->prefetch(resource, kExclusive);
      ++lock_count;
    }
  }
  cluster.run_until_quiescent();
  restart_server(cluster);
  cluster.publish_view();
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.get_counts().lock_count, kLockCount);
  EXPECT_EQ(cluster.get_counts().rebuilding_shard_count, 0);
}

TEST_F(FailoverTest, ReconnectionRepairsLostGrantAndLostRelease) {
  TestCluster cluster;
  SimulatedNetwork& network = cluster.simulator.get_network();
  Acquisition holder(*cluster.nodes[0], kResource, kExclusive);
  cluster.run_until_quiescent();
  const Acquisition waiter(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  network.partition_one_way("node0", "server0");
  network.partition_one_way("server0", "node1");
  holder.release();
  for (const char* host : {"node0", "node1"}) {
    cluster.run_until_quiescent();
    ASSERT_FALSE(waiter.is_granted());
    network.reset_connections(host, "server0");
    network.heal(host, "server0");
    cluster.simulator.run_for(200ms);
  }
  EXPECT_TRUE(waiter.is_granted());
}

TEST_F(FailoverTest, ReconnectionDuringWriteBackReleasesOnce) {
  TestCluster cluster;
  cluster.nodes[0]->owner.write_back_latency = 500ms;
  cluster.write_version(0, kResource, 2);
  const Acquisition waiter(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  cluster.simulator.get_network().reset_connections("node0", "server0");
  cluster.simulator.run_for(300ms);
  EXPECT_FALSE(waiter.is_granted());
  EXPECT_FALSE(cluster.nodes[0]->client->try_acquire(kResource, kShared));
  cluster.simulator.run_for(300ms);
  ASSERT_TRUE(waiter.is_granted());
  EXPECT_EQ(cluster.nodes[1]->owner.read_version(kResource, waiter.guard), 2);
}

TEST_F(FailoverTest, SilentLiveServerFailsTheNodeShortlyAfterOneLease) {
  TestCluster cluster;
  TestNode& node = *cluster.nodes[0];
  const BackgroundTask failure(node.process, node.client->wait_for_failure());
  cluster.simulator.get_network().partition_one_way("server0", "node0");
  cluster.simulator.run_for(cluster.config.lease);
  EXPECT_FALSE(failure.is_finished());
  cluster.simulator.run_for(cluster.config.lease * 3 / 10);
  EXPECT_TRUE(failure.is_finished());
}

TEST_F(FailoverTest, DeadServerOrOwnPauseDoesNotFailTheNode) {
  TestCluster cluster({.server_count = 2});
  TestNode& node = *cluster.nodes[0];
  const BackgroundTask failure(node.process, node.client->wait_for_failure());
  node.process.pause();
  cluster.simulator.run_for(cluster.config.lease * 20);
  node.process.resume();
  cluster.simulator.run_for(cluster.config.lease);
  cluster.kill_server(0, KillMode::kHost);
  cluster.simulator.run_for(cluster.config.lease);
  cluster.publish_view();
  cluster.simulator.run_for(cluster.config.lease * 5);
  EXPECT_FALSE(failure.is_finished());
}

TEST_F(FailoverTest, ReachabilityWaitEndsOnHealOrWhenTheViewDropsTheServer) {
  for (const bool is_healed : {true, false}) {
    TestCluster cluster({.server_count = 2});
    TestNode& node = *cluster.nodes[0];
    cluster.simulator.get_network().partition("node0", "server1");
    const BackgroundTask wait(
        node.process, wait_until_lock_servers_reachable(node.process, cluster.config, node.views));
    cluster.publish_view();
    cluster.simulator.run_for(cluster.config.lease * 3);
    EXPECT_FALSE(wait.is_finished());
    if (is_healed) {
      cluster.simulator.get_network().heal_all();
    } else {
      cluster.kill_server(1);
      cluster.publish_view();
    }
    cluster.simulator.run_for(cluster.config.lease);
    EXPECT_TRUE(wait.is_finished());
  }
}

}  // namespace
}  // namespace tandemfs
