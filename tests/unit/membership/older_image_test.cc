// The view record of an orderly shutdown is restored, while node 1 has used a later state. The
// lock server has lost its mark, so only that node can tell.

#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class RestoredViewRecordTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all(1));
    cluster.get_node(0).should_leave = true;
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(0).has_left; }, 10s));
    cluster.get_node(0).process->kill();
    run_without_array(save_record());
    cluster.start_array();
    const TestNode& later_node = cluster.start_node(1);
    ASSERT_TRUE(cluster.run_until([&] { return later_node.admission_count == 1; }, 10s));
  }

  // Leaves node 1 paused, so that it cannot connect to the new lock server.
  void restart_with_older_record() {
    cluster.get_node(1).process->pause();
    cluster.get_server(0).process->kill();
    run_without_array(restore_record());
    cluster.mark_stores.clear();
    cluster.start_node(0);
    cluster.start_array();
    cluster.start_server(0);
  }

  TestCluster cluster{1};

 private:
  void run_without_array(Task<> task) {
    cluster.get_array().kill();
    cluster.run_for(5s);
    cluster.simulator.create_process("operator").spawn(std::move(task));
    cluster.run_for(1s);
  }

  Task<> save_record() {
    record_block_ = (co_await cluster.disk.read(kViewRecordOffset, kBlockBytes)).value();
  }

  Task<> restore_record() {
    const uint64_t volume_id = cluster.disk.get_superblock().volume_id;
    ViewRecord record = decode_view_record(record_block_, volume_id).value();
    record.has_stale_leases = 1;  // As in a copy from a recovery.
    record_block_ = encode_view_record(record, volume_id);
    const Status status = co_await cluster.disk.get_simulated_disk().write(
        kViewRecordOffset, record_block_, Durability::kDurable);
    EXPECT_TRUE(status);
  }

  Bytes record_block_;
};

TEST_F(RestoredViewRecordTest, WaitingNodeIsNotAdmittedBeforeALaterNodeReconnects) {
  cluster.run_for(5s);
  restart_with_older_record();
  cluster.run_for(1s);
  cluster.get_node(1).process->resume();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_node(0).admission_count, 0);
  cluster.get_node(1).process->kill();
  EXPECT_TRUE(cluster.run_until_stable(10s));
}

TEST_F(RestoredViewRecordTest, RefusalOutlastsTheConnectionOfTheLaterNode) {
  restart_with_older_record();
  cluster.get_node(1).process->resume();
  cluster.run_for(30s);
  cluster.get_node(1).process->kill();
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_node(0).admission_count, 0);
  EXPECT_TRUE(cluster.run_until_stable(7s));
}

TEST_F(RestoredViewRecordTest, LateConnectionFencesTheMembersBeforeTheirLeasesEnd) {
  cluster.run_for(5s);
  restart_with_older_record();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(0).has_lease(); }, 10s));
  cluster.get_node(1).process->resume();
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_node(0).has_lease(); }, 700ms));
}

TEST_F(RestoredViewRecordTest, NodeKnowsTheLaterStateFromItsAdmission) {
  restart_with_older_record();
  cluster.get_node(1).process->resume();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_node(0).admission_count, 0);
}

TEST_F(RestoredViewRecordTest, LateConnectionEndsTheAdmissionsToTheOlderImage) {
  cluster.run_for(5s);
  restart_with_older_record();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(0).has_lease(); }, 10s));
  cluster.get_node(1).process->resume();
  EXPECT_TRUE(
      cluster.run_until([&] { return !cluster.has_node_state(0, NodeState::kActive); }, 3s));
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.get_node(0).has_lease());
  cluster.get_node(1).process->kill();
  EXPECT_TRUE(cluster.run_until_stable(10s));
}

// For some delays, server 0 begins the new boot while a reply with the earlier record is on its way
// to server 1.
TEST(DelayedViewRecordTest, NodeOfTheCurrentBootDoesNotRefuseTheImage) {
  const std::string array_host = TestCluster::kArrayHost;
  for (Duration delay{}; delay < 3s; delay += 50ms) {
    TestCluster cluster(3);
    ASSERT_TRUE(cluster.start_all(1));
    cluster.get_array().kill();
    cluster.network.partition(TestCluster::get_server_host(0), array_host);
    cluster.network.partition(TestCluster::get_server_host(2), array_host);
    cluster.network.set_link_delay(TestCluster::get_server_host(1), array_host, 300ms);
    cluster.run_for(5s);
    cluster.start_array();
    cluster.run_for(delay);
    cluster.network.partition_one_way(array_host, TestCluster::get_server_host(1));
    cluster.network.heal(TestCluster::get_server_host(0), array_host);
    cluster.network.heal(TestCluster::get_server_host(2), array_host);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(0).has_lease(); }, 20s));
    cluster.run_for(250ms);  // The node's next heartbeat has a version of the new boot.
    cluster.network.heal_all();
    cluster.run_for(500ms);
    // This hides the admission, which would end a refusal.
    cluster.get_node(0).process->pause();
    ASSERT_FALSE(cluster.run_until(
        [&] { return cluster.get_server(1).membership->find_refusing_node().has_value(); }, 4s));
  }
}

}  // namespace
}  // namespace tandemfs
