#include "lock_fixture.h"

namespace tandemfs {
namespace {

constexpr int64_t kPeriodId = 100;

// Nodes 0 and 1 hold kResource in kShared, in a period that has just started.
class ChangeSummaryTest : public LockFixture {
 protected:
  ChangeSummaryTest() {
    start_period(kResource);
    reader_ = std::make_unique<Acquisition>(*cluster_.nodes[0], kResource, kShared);
    writer_ = std::make_unique<Acquisition>(*cluster_.nodes[1], kResource, kShared);
    cluster_.run_until_quiescent();
  }

  void start_period(ResourceId resource) {
    const Acquisition holder(*cluster_.nodes[0], resource, kExclusive);
    cluster_.run_until_quiescent();
    holder.guard.start_period(kPeriodId);
  }

  void record_change(int64_t time_ns) { writer_->guard.record_change({kPeriodId, time_ns, 1}, 1); }

  CollectedChanges collect_changes(uint32_t slot = 0) {
    TestNode& node = *cluster_.nodes[slot];
    return node.process.run(node.client->collect_changes(kResource, kPeriodId));
  }

  BackgroundTask start_query() {
    TestNode& node = *cluster_.nodes[0];
    return {node.process, node.client->collect_changes(kResource, kPeriodId)};
  }

  TestCluster cluster_;
  std::unique_ptr<Acquisition> reader_;
  std::unique_ptr<Acquisition> writer_;
};

TEST_F(ChangeSummaryTest, QueryCountsEachChangeOnceAndRevokesNothing) {
  const CounterDelta revocations("lock.client.revocations");
  record_change(300);
  record_change(200);
  for (int query_index = 0; query_index < 2; ++query_index) {
    const CollectedChanges changes = collect_changes();
    EXPECT_THAT(changes.summary, testing::FieldsAre(kPeriodId, 300, 2));
    EXPECT_EQ(changes.gap_id, 0);
  }
  EXPECT_EQ(revocations.get_value(), 0);
}

TEST_F(ChangeSummaryTest, RevokedHolderSendsItsChanges) {
  record_change(200);
  reader_->release();
  writer_->release();
  const Acquisition successor(*cluster_.nodes[2], kResource, kExclusive);
  cluster_.run_until_quiescent();
  ASSERT_TRUE(successor.is_granted());
  EXPECT_THAT(collect_changes(2).summary, testing::FieldsAre(kPeriodId, 200, 1));
}

TEST_F(ChangeSummaryTest, QueryWaitsForDurabilityAndHoldersDoNot) {
  cluster_.nodes[1]->owner.write_back_latency = 200ms;
  record_change(200);
  const BackgroundTask query = start_query();
  cluster_.run_until_quiescent();
  EXPECT_FALSE(query.is_finished());
  EXPECT_TRUE(cluster_.nodes[1]->client->try_acquire(kResource, kShared));
  record_change(300);
  cluster_.simulator.run_for(200ms);
  EXPECT_TRUE(query.is_finished());
  EXPECT_THAT(collect_changes().summary, testing::FieldsAre(kPeriodId, 300, 2));
}

TEST_F(ChangeSummaryTest, CrashedHolderDelaysTheQueryAndCausesAGap) {
  writer_.reset();
  cluster_.kill_node(1);
  cluster_.publish_view();
  const BackgroundTask query = start_query();
  cluster_.run_until_quiescent();
  EXPECT_FALSE(query.is_finished());
  cluster_.recover_node(1);
  cluster_.publish_view();
  cluster_.run_until_quiescent();
  EXPECT_TRUE(query.is_finished());
  EXPECT_NE(collect_changes().gap_id, 0);
}

TEST_F(ChangeSummaryTest, CrashOfAnotherNodeCausesNoGap) {
  cluster_.read_version(2, kResource + 1);
  cluster_.kill_node(2);
  cluster_.recover_node(2);
  cluster_.publish_view();
  EXPECT_EQ(collect_changes().gap_id, 0);
}

TEST_F(ChangeSummaryTest, EachReconnectionOfAHolderCausesANewGap) {
  std::set<uint64_t> gap_ids = {0};
  for (int reset_index = 0; reset_index < 2; ++reset_index) {
    cluster_.simulator.get_network().reset_connections(TestCluster::get_node_host(1),
                                                       TestCluster::get_server_host(0));
    const uint64_t gap_id = collect_changes().gap_id;
    EXPECT_TRUE(gap_ids.insert(gap_id).second);
    EXPECT_EQ(collect_changes().gap_id, gap_id);
  }
}

TEST_F(ChangeSummaryTest, EvictedSummaryHasAGap) {
  size_t summary_count = 1;
  for (ResourceId resource = kResource + 1;
       summary_count <= ServerChangeSummaries::kMaxSummaryCount; ++resource) {
    if (get_shard_index(resource) == get_shard_index(kResource)) {
      start_period(resource);
      ++summary_count;
    }
  }
  EXPECT_NE(collect_changes().gap_id, 0);
}

}  // namespace
}  // namespace tandemfs
