#include "lock/mergeable_broadcast.h"
#include "lock_fixture.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Node 1 has kResource referenced, node 0 holds it in kExclusive, and node 2 does not hold it.
class BroadcastTest : public LockFixture {
 protected:
  BroadcastTest() {
    cluster_.read_version(1, kResource);
    get_owner(1).references.insert(kResource);
    cluster_.write_version(0, kResource, 1);
  }

  TestOwner& get_owner(uint32_t slot) { return cluster_.nodes[slot]->owner; }

  BackgroundTask start_broadcast(uint64_t argument) {
    TestNode& node = *cluster_.nodes[0];
    return {node.process, node.client->broadcast(kResource, argument)};
  }

  void run_broadcast(uint64_t argument) {
    const BackgroundTask broadcast = start_broadcast(argument);
    cluster_.run_until_quiescent();
    EXPECT_TRUE(broadcast.is_finished());
  }

  TestCluster cluster_;
};

TEST_F(BroadcastTest, WaitsForEachHolderAndRevokesNothing) {
  get_owner(1).is_subscriber = true;
  run_broadcast(7);
  get_owner(1).broadcast_latency = 75ms;
  const BackgroundTask broadcast = start_broadcast(8);
  cluster_.run_until_quiescent();
  EXPECT_FALSE(broadcast.is_finished());
  cluster_.run_until_quiescent();
  EXPECT_TRUE(broadcast.is_finished());
  EXPECT_THAT(get_owner(0).broadcast_arguments, IsEmpty());
  EXPECT_THAT(get_owner(1).broadcast_arguments, ElementsAre(7, 8));
  EXPECT_THAT(get_owner(2).broadcast_arguments, IsEmpty());
  EXPECT_EQ(cluster_.get_mode(0, kResource), kExclusive);
}

TEST_F(BroadcastTest, MergeableBroadcastsThatWaitShareALaterNotice) {
  get_owner(1).is_subscriber = true;
  get_owner(1).broadcast_latency = 1s;
  const BackgroundTask first = start_broadcast(kMergeableBroadcast);
  cluster_.run_until_quiescent();
  const BackgroundTask second = start_broadcast(kMergeableBroadcast);
  const BackgroundTask third = start_broadcast(kMergeableBroadcast);
  cluster_.simulator.run_for(1500ms);
  EXPECT_TRUE(first.is_finished());
  EXPECT_FALSE(second.is_finished() || third.is_finished());
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(second.is_finished() && third.is_finished());
  EXPECT_EQ(get_owner(1).broadcast_arguments.size(), 2);
}

TEST_F(BroadcastTest, AbsenceOfSubscribersIsRememberedOnlyWhileExclusiveIsHeld) {
  run_broadcast(1);
  run_broadcast(2);
  cluster_.read_version(1, kResource);
  cluster_.write_version(0, kResource, 2);
  // This answer is outdated by the time it arrives.
  get_owner(1).broadcast_latency = 1s;
  const BackgroundTask broadcast = start_broadcast(3);
  cluster_.read_version(1, kResource);
  cluster_.write_version(0, kResource, 3);
  cluster_.simulator.run_for(2s);
  get_owner(1).broadcast_latency = 0s;
  run_broadcast(4);
  EXPECT_THAT(get_owner(1).broadcast_arguments, ElementsAre(1, 3, 4));
}

TEST_F(BroadcastTest, WaitsForTheRecoveryOfADeadHolder) {
  cluster_.kill_node(1);
  cluster_.publish_view();
  const BackgroundTask broadcast = start_broadcast(1);
  cluster_.run_until_quiescent();
  EXPECT_FALSE(broadcast.is_finished());
  cluster_.recover_node(1);
  cluster_.publish_view();
  cluster_.run_until_quiescent();
  EXPECT_TRUE(broadcast.is_finished());
}

TEST_F(BroadcastTest, IsRepeatedAfterARestartOfTheServer) {
  get_owner(1).broadcast_latency = 75ms;
  const BackgroundTask broadcast = start_broadcast(1);
  cluster_.run_until_quiescent();
  cluster_.kill_server(0);
  cluster_.start_server(0);
  cluster_.publish_view();
  cluster_.simulator.run_for(2s);
  EXPECT_TRUE(broadcast.is_finished());
  EXPECT_THAT(get_owner(1).broadcast_arguments, ElementsAre(1, 1));
}

}  // namespace
}  // namespace tandemfs
