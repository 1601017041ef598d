// Grants, revocations, value blocks and fairness, without faults.

#include "lock_fixture.h"

namespace tandemfs {
namespace {

using HandoffTest = LockFixture;

TEST_F(HandoffTest, CachedLockNeedsNoRequest) {
  TestCluster cluster;
  EXPECT_FALSE(cluster.nodes[0]->client->try_acquire(kResource, kShared));
  cluster.write_version(0, kResource, 1);
  const CounterDelta requests("lock.client.requests");
  for (const LockMode mode : {kShared, kSharedWrite, kExclusive}) {
    cluster.read_version(0, kResource, mode);
    EXPECT_TRUE(cluster.nodes[0]->client->try_acquire(kResource, mode));
  }
  EXPECT_EQ(requests.get_value(), 0);
}

TEST_F(HandoffTest, GuardsConflictAsTheirModesDo) {
  for (const uint32_t second_slot : {0, 1}) {
    for (const LockMode first_mode : {kShared, kSharedWrite, kExclusive}) {
      for (const LockMode second_mode : {kShared, kSharedWrite, kExclusive}) {
        TestCluster cluster;
        Acquisition first(*cluster.nodes[0], kResource, first_mode);
        cluster.run_until_quiescent();
        const Acquisition second(*cluster.nodes[second_slot], kResource, second_mode);
        cluster.run_until_quiescent();
        ASSERT_TRUE(first.is_granted());
        EXPECT_EQ(second.is_granted(), first_mode == second_mode && first_mode != kExclusive);
        first.release();
        cluster.run_until_quiescent();
        EXPECT_TRUE(second.is_granted());
      }
    }
  }
}

TEST_F(HandoffTest, RevocationDemotesAsLittleAsNeeded) {
  TestCluster cluster;
  cluster.write_version(0, kResource, 1);
  cluster.read_version(1, kResource);
  EXPECT_EQ(cluster.get_mode(0, kResource), kShared);
  cluster.nodes[0]->owner.references.insert(kResource);
  cluster.write_version(2, kResource, 2);
  EXPECT_EQ(cluster.get_mode(0, kResource), kReference);
  EXPECT_EQ(cluster.get_mode(1, kResource), kNone);
}

TEST_F(HandoffTest, CleanExclusiveLockIsSharedDespiteSharedGuard) {
  TestCluster cluster;
  cluster.read_version(0, kResource, kExclusive);
  Acquisition first(*cluster.nodes[0], kResource, kShared);
  const Acquisition second(*cluster.nodes[1], kResource, kShared);
  cluster.run_until_quiescent();
  EXPECT_TRUE(first.is_granted() && second.is_granted());
  EXPECT_FALSE(first.guard.try_upgrade());
}

TEST_F(HandoffTest, UpgradeNeedsExclusiveModeAndNoOtherGuard) {
  TestCluster cluster;
  cluster.write_version(0, kResource, 1);
  LockClient& client = *cluster.nodes[0]->client;
  LockGuard first = client.try_acquire(kResource, kShared);
  LockGuard second = client.try_acquire(kResource, kShared);
  EXPECT_FALSE(first.try_upgrade());
  second = {};
  EXPECT_TRUE(first.try_upgrade());
  EXPECT_EQ(first.get_mode(), kExclusive);
  EXPECT_FALSE(client.try_acquire(kResource, kShared));
}

TEST_F(HandoffTest, WriteBackPrecedesReleaseAndBlocksLocalGuards) {
  TestCluster cluster;
  cluster.nodes[0]->owner.write_back_latency = 80ms;
  cluster.write_version(0, kResource, 7);
  const Acquisition remote(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  EXPECT_FALSE(remote.is_granted());
  EXPECT_FALSE(cluster.nodes[0]->client->try_acquire(kResource, kShared));
  cluster.run_until_quiescent();
  EXPECT_TRUE(remote.is_granted());
  EXPECT_EQ(cluster.disk[kResource], 7);
}

TEST_F(HandoffTest, ConcurrentUpgradesBothSucceed) {
  TestCluster cluster;
  cluster.read_version(0, kResource);
  cluster.read_version(1, kResource);
  Acquisition first(*cluster.nodes[0], kResource, kExclusive);
  Acquisition second(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  ASSERT_NE(first.is_granted(), second.is_granted());
  (first.is_granted() ? first : second).release();
  cluster.run_until_quiescent();
  EXPECT_NE(first.is_granted(), second.is_granted());
}

TEST_F(HandoffTest, SharedWriteWaiterProceedsAfterDemotionToShared) {
  TestCluster cluster;
  Acquisition holder(*cluster.nodes[0], kResource, kExclusive);
  cluster.run_until_quiescent();
  const Acquisition local_waiter(*cluster.nodes[0], kResource, kSharedWrite);
  cluster.nodes[1]->client->prefetch(kResource, kShared);
  cluster.run_until_quiescent();
  holder.release();
  cluster.run_until_quiescent();
  EXPECT_TRUE(local_waiter.is_granted());
}

TEST_F(HandoffTest, ValueTravelsWithTheLockAndIsSentOnce) {
  TestCluster cluster;
  const CounterDelta sent_values("lock.client.sent_values");
  const CounterDelta granted_values("lock.server.granted_values");
  cluster.write_version(0, kResource, 5);
  EXPECT_EQ(cluster.read_version(1, kResource), 5);
  EXPECT_EQ(cluster.read_version(2, kResource), 5);
  EXPECT_EQ(cluster.read_version(1, kResource, kExclusive), 5);
  EXPECT_EQ(cluster.nodes[1]->owner.disk_read_count + cluster.nodes[2]->owner.disk_read_count, 0);
  EXPECT_EQ(sent_values.get_value(), 1);
  EXPECT_EQ(granted_values.get_value(), 2);
  EXPECT_EQ(cluster.get_counts().value_count, 0);
}

TEST_F(HandoffTest, ServerEvictsLeastRecentlyUsedValue) {
  TestCluster cluster({.server = {.max_value_bytes = 3 * kMaxValueBytes}});
  for (const ResourceId resource : {1, 2}) {
    cluster.write_version(0, resource, resource);
    cluster.read_version(1, resource);
  }
  cluster.read_version(2, 1);
  cluster.write_version(0, 3, 3);
  cluster.read_version(1, 3);
  EXPECT_EQ(cluster.get_counts().value_count, 2);
  EXPECT_EQ(cluster.read_version(2, 3), 3);
  EXPECT_EQ(cluster.nodes[2]->owner.disk_read_count, 0);
  EXPECT_EQ(cluster.read_version(2, 2), 2);
  EXPECT_EQ(cluster.nodes[2]->owner.disk_read_count, 1);
}

TEST_F(HandoffTest, WaitersOfAGrantEachGetOneTurnAndLaterOnesQueue) {
  TestCluster cluster;
  Acquisition holder(*cluster.nodes[0], kResource, kExclusive);
  cluster.run_until_quiescent();
  Acquisition first(*cluster.nodes[1], kResource, kExclusive);
  Acquisition second(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  Acquisition remote(*cluster.nodes[2], kResource, kExclusive);
  cluster.run_until_quiescent();
  holder.release();
  cluster.run_until_quiescent();
  Acquisition late(*cluster.nodes[1], kResource, kExclusive);
  for (Acquisition* expected : {&first, &second, &remote, &late}) {
    cluster.run_until_quiescent();
    for (const Acquisition* acquisition : {&first, &second, &remote, &late}) {
      ASSERT_EQ(acquisition->is_granted(), acquisition == expected);
    }
    expected->release();
  }
}

TEST_F(HandoffTest, SharedRequestDoesNotPassQueuedExclusiveRequest) {
  TestCluster cluster;
  Acquisition reader(*cluster.nodes[0], kResource, kShared);
  cluster.run_until_quiescent();
  const Acquisition writer(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  const Acquisition local_reader(*cluster.nodes[0], kResource, kShared);
  const Acquisition remote_reader(*cluster.nodes[2], kResource, kShared);
  cluster.run_until_quiescent();
  reader.release();
  cluster.run_until_quiescent();
  EXPECT_TRUE(writer.is_granted());
  EXPECT_FALSE(local_reader.is_granted() || remote_reader.is_granted());
}

TEST_F(HandoffTest, CancelledWaitersPassTheLockOn) {
  TestCluster cluster;
  Acquisition holder(*cluster.nodes[0], kResource, kExclusive);
  Acquisition chosen(*cluster.nodes[0], kResource, kExclusive);
  cluster.run_until_quiescent();
  Acquisition queued(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  const Acquisition last(*cluster.nodes[2], kResource, kExclusive);
  cluster.run_until_quiescent();
  queued.release();
  holder.release();
  ASSERT_FALSE(chosen.is_granted());  // It has been given the guard but has not resumed.
  chosen.release();
  cluster.run_until_quiescent();
  EXPECT_TRUE(last.is_granted());
}

TEST_F(HandoffTest, PrefetchedLockIsCachedAndRevocable) {
  TestCluster cluster;
  cluster.nodes[0]->client->prefetch(kResource, kExclusive);
  cluster.run_until_quiescent();
  EXPECT_EQ(cluster.get_mode(0, kResource), kExclusive);
  cluster.write_version(1, kResource, 1);
  EXPECT_EQ(cluster.get_mode(0, kResource), kNone);
}

TEST_F(HandoffTest, ContentionIsSignalledToHolderAndSuccessor) {
  for (const uint32_t second_slot : {0, 1}) {
    TestCluster cluster;
    Acquisition first(*cluster.nodes[0], kResource, kExclusive);
    cluster.run_until_quiescent();
    EXPECT_FALSE(first.guard.consume_contention_flag());
    const BackgroundTask wait(cluster.nodes[0]->process, first.guard.wait_until_contended());
    cluster.run_until_quiescent();
    EXPECT_FALSE(wait.is_finished());
    const Acquisition second(*cluster.nodes[second_slot], kResource, kExclusive);
    cluster.run_until_quiescent();
    EXPECT_TRUE(wait.is_finished());
    first.release();
    cluster.run_until_quiescent();
    EXPECT_EQ(second.guard.consume_contention_flag(), second_slot == 1);
    EXPECT_FALSE(second.guard.consume_contention_flag());
  }
}

TEST_F(HandoffTest, ReturnedLockIsWrittenBackAndNeedsNoRevocation) {
  TestCluster cluster;
  Acquisition writer(*cluster.nodes[0], kResource, kExclusive);
  cluster.run_until_quiescent();
  cluster.nodes[0]->owner.write_version(kResource, writer.guard, 3);
  writer.guard.return_when_idle();
  writer.release();
  cluster.run_until_quiescent();
  EXPECT_EQ(cluster.disk[kResource], 3);
  EXPECT_EQ(cluster.get_counts().lock_count, 0);
  EXPECT_EQ(cluster.read_version(1, kResource, kExclusive), 3);
  EXPECT_EQ(cluster.nodes[1]->owner.disk_read_count, 0);
  EXPECT_EQ(cluster.get_counts().revocation_count, 0);
}

TEST_F(HandoffTest, ClientEvictsLeastRecentlyUsedLocks) {
  TestCluster cluster({.client = {.max_cached_locks = 4}});
  cluster.nodes[0]->owner.references.insert(2);
  Acquisition pinned(*cluster.nodes[0], 100, kExclusive);
  for (ResourceId resource = 1; resource <= 10; ++resource) {
    cluster.write_version(0, resource, resource);
    EXPECT_TRUE(cluster.nodes[0]->client->try_acquire(1, kShared));
  }
  cluster.run_until_quiescent();
  for (const ResourceId resource : {1, 8, 9, 10, 100}) {
    EXPECT_EQ(cluster.get_mode(0, resource), kExclusive) << resource;
  }
  EXPECT_EQ(cluster.get_mode(0, 2), kReference);
  EXPECT_EQ(cluster.disk, (VersionMap{{2, 2}, {3, 3}, {4, 4}, {5, 5}, {6, 6}, {7, 7}}));
  pinned.release();
  cluster.run_until_quiescent();
  EXPECT_EQ(cluster.get_counts().lock_count, 5);
}

TEST_F(HandoffTest, ClosedClientCallsNoOwnerAndGivesNoGuard) {
  TestCluster cluster;
  cluster.write_version(0, kResource, 1);
  Acquisition holder(*cluster.nodes[0], kResource, kExclusive);
  const Acquisition remote(*cluster.nodes[1], kResource, kExclusive);
  cluster.run_until_quiescent();
  cluster.nodes[0]->client->close();
  holder.release();
  cluster.run_until_quiescent();
  EXPECT_FALSE(remote.is_granted());
  EXPECT_TRUE(cluster.disk.empty());
  EXPECT_FALSE(cluster.nodes[0]->client->try_acquire(kResource, kShared));
}

}  // namespace
}  // namespace tandemfs
