#include "lock_fixture.h"

namespace tandemfs {
namespace {

class SnapshotTest : public LockFixture {
 protected:
  BackgroundTask start_snapshot(uint32_t slot) {
    TestNode& node = *cluster_.nodes[slot];
    return {node.process, node.client->read_snapshot(kResource)};
  }

  TestCluster cluster_;
};

TEST_F(SnapshotTest, ReturnsTheWritersValueAndLeavesNoHold) {
  cluster_.write_version(0, kResource, 7);
  TestNode& reader = *cluster_.nodes[1];
  const SharedBytes value = reader.process.run(reader.client->read_snapshot(kResource));
  ASSERT_TRUE(value);
  EXPECT_EQ(*value, *encode_version(7));
  EXPECT_EQ(cluster_.get_mode(1, kResource), kNone);
}

TEST_F(SnapshotTest, LengthIsKnownOnlyForAValueThatNoWriterHolds) {
  const std::vector<ResourceId> resources = {kResource, kResource + kShardGroupSize,
                                             kResource + 2 * kShardGroupSize};
  cluster_.write_version(0, resources[0], 1);
  cluster_.write_version(0, resources[1], 1);
  cluster_.read_version(2, resources[0]);
  cluster_.read_version(2, resources[1]);
  cluster_.write_version(0, resources[1], 2);
  TestNode& reader = *cluster_.nodes[1];
  EXPECT_THAT(reader.process.run(reader.client->read_value_lengths(resources)),
              testing::ElementsAre(encode_version(1)->size(), 0, 0));
  EXPECT_EQ(cluster_.get_mode(0, resources[1]), kExclusive);
}

TEST_F(SnapshotTest, GoesBeforeQueuedWriters) {
  Acquisition holder(*cluster_.nodes[0], kResource, kExclusive);
  cluster_.run_until_quiescent();
  const Acquisition next_writer(*cluster_.nodes[2], kResource, kExclusive);
  cluster_.run_until_quiescent();
  const BackgroundTask snapshot = start_snapshot(1);
  cluster_.run_until_quiescent();
  EXPECT_FALSE(snapshot.is_finished());
  holder.release();
  cluster_.run_until_quiescent();
  EXPECT_TRUE(snapshot.is_finished());
  EXPECT_TRUE(next_writer.is_granted());
}

TEST_F(SnapshotTest, WaitsForTheRecoveryOfAFailedWriter) {
  cluster_.write_version(0, kResource, 1);
  cluster_.kill_node(0);
  cluster_.publish_view();
  const BackgroundTask snapshot = start_snapshot(1);
  cluster_.run_until_quiescent();
  EXPECT_FALSE(snapshot.is_finished());
  cluster_.recover_node(0);
  cluster_.publish_view();
  cluster_.run_until_quiescent();
  EXPECT_TRUE(snapshot.is_finished());
}

}  // namespace
}  // namespace tandemfs
