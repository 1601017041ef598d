#include "lock_fixture.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;

// Node 1 has kResource referenced, and node 0 then holds it in kExclusive.
class SoleHolderTest : public LockFixture {
 protected:
  SoleHolderTest() {
    cluster_.read_version(1, kResource);
    cluster_.nodes[1]->owner.references.insert(kResource);
    cluster_.write_version(0, kResource, 1);
  }

  BackgroundTask start_wait(uint32_t slot, ResourceId resource = kResource) {
    TestNode& node = *cluster_.nodes[slot];
    return {node.process, node.client->wait_until_sole_holder(resource)};
  }

  void dereference_resource() {
    cluster_.nodes[1]->owner.references.clear();
    cluster_.nodes[1]->client->notify_dereferenced(kResource);
    cluster_.run_until_quiescent();
  }

  TestCluster cluster_;
};

TEST_F(SoleHolderTest, ShortcutLastsOnlyWhileExclusiveIsHeld) {
  constexpr ResourceId kUnsharedResource = kResource + kShardGroupSize;
  const CounterDelta queries("lock.client.sole_holder_queries");
  cluster_.write_version(0, kUnsharedResource, 1);
  const BackgroundTask first_wait = start_wait(0, kUnsharedResource);
  cluster_.run_until_quiescent();
  EXPECT_TRUE(first_wait.is_finished());
  EXPECT_EQ(queries.get_value(), 0);

  cluster_.read_version(2, kUnsharedResource);
  const BackgroundTask second_wait = start_wait(0, kUnsharedResource);
  cluster_.run_until_quiescent();
  EXPECT_TRUE(second_wait.is_finished());
  EXPECT_EQ(cluster_.get_mode(2, kUnsharedResource), kNone);
}

TEST_F(SoleHolderTest, WaitsForReferenceAndDelaysNoRequest) {
  const BackgroundTask wait = start_wait(0);
  cluster_.run_until_quiescent();
  EXPECT_THAT(cluster_.nodes[1]->owner.dereference_requests, ElementsAre(kResource));
  EXPECT_EQ(cluster_.read_version(1, kResource), 1);
  EXPECT_EQ(cluster_.read_version(2, kResource), 1);
  cluster_.run_until_quiescent();
  EXPECT_FALSE(wait.is_finished());
  dereference_resource();
  EXPECT_TRUE(wait.is_finished());
  EXPECT_EQ(cluster_.get_mode(1, kResource), kNone);
  EXPECT_EQ(cluster_.get_mode(2, kResource), kNone);
}

TEST_F(SoleHolderTest, DereferenceReleasesReferenceMode) {
  ASSERT_EQ(cluster_.get_mode(1, kResource), kReference);
  dereference_resource();
  EXPECT_EQ(cluster_.get_mode(1, kResource), kNone);
}

TEST_F(SoleHolderTest, TwoWaitersDoNotDeadlock) {
  cluster_.read_version(2, kResource);
  const BackgroundTask first_wait = start_wait(0);
  const BackgroundTask second_wait = start_wait(2);
  dereference_resource();
  EXPECT_TRUE(first_wait.is_finished() && second_wait.is_finished());
}

TEST_F(SoleHolderTest, WaitSurvivesServerRestart) {
  const BackgroundTask wait = start_wait(0);
  cluster_.run_until_quiescent();
  cluster_.kill_server(0);
  cluster_.start_server(0);
  cluster_.publish_view();
  cluster_.simulator.run_for(1s);
  EXPECT_FALSE(wait.is_finished());
  dereference_resource();
  EXPECT_TRUE(wait.is_finished());
}

TEST_F(SoleHolderTest, FailedNodeIsAHolderUntilRecovered) {
  const BackgroundTask wait = start_wait(0);
  cluster_.kill_node(1);
  cluster_.publish_view();
  cluster_.run_until_quiescent();
  EXPECT_FALSE(wait.is_finished());
  cluster_.recover_node(1);
  cluster_.publish_view();
  cluster_.run_until_quiescent();
  EXPECT_TRUE(wait.is_finished());
}

}  // namespace
}  // namespace tandemfs
