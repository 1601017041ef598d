// Shards move while the holder of file locks is fenced.

#include "counters.h"
#include "file_system_fixture.h"
#include "fs/coherence/file_locks.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFileCount = 16;

class ExpiredLockTransferTest : public FileSystemTest,
                                public testing::WithParamInterface<FileLockKind> {
 protected:
  explicit ExpiredLockTransferTest(uint32_t node_count = 2)
      : FileSystemTest({.node_count = node_count}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    expect_faults();
    for (uint64_t index = 0; index < kFileCount; ++index) {
      files.push_back(create_file(0, root, std::to_string(index)));
      ASSERT_EQ(set_lock(0, index, FileLockType::kExclusive), 0);
    }
    get_process(0).pause();
  }

  int set_lock(uint32_t node, uint64_t index, FileLockType type) {
    const FileLockRequest request{.inode = files[index],
                                  .handle = index + 1,
                                  .kind = GetParam(),
                                  .lock = {.owner = index + 1, .type = type}};
    return get_error(run(node, get_node(node).get_file_locks().set_lock(request, nullptr)));
  }
  void lock_and_unlock_on_second_node(uint64_t file_count) {
    for (uint64_t index = 0; index < file_count; ++index) {
      ASSERT_EQ(set_lock(1, index, FileLockType::kExclusive), 0);
      ASSERT_EQ(set_lock(1, index, FileLockType::kUnlocked), 0);
    }
  }
  void restart_lock_servers() {
    for (uint32_t index = 0; index < 2; ++index) {
      cluster.request_lock_server_stop(index);
      simulator.run_for(500ms);
      ASSERT_EQ(cluster.find_process({Role::kLockServer, index}), nullptr);
      cluster.start_process({Role::kLockServer, index});
      simulator.run_for(500ms);
    }
  }
  uint64_t resume_and_count_lost_locks() {
    const uint64_t initial_count = get_counter("fs.lost_file_lock_holders");
    get_process(0).resume();
    simulator.run_for(5s);
    get_attributes(0, root);
    return get_counter("fs.lost_file_lock_holders") - initial_count;
  }

  std::vector<InodeId> files;
};

TEST_P(ExpiredLockTransferTest, PlannedRestartsCostOnlyTheContendedLocks) {
  wait_for_file_lock_release();
  lock_and_unlock_on_second_node(2);
  restart_lock_servers();
  ASSERT_EQ(set_lock(1, 2, FileLockType::kShared), 0);
  EXPECT_EQ(resume_and_count_lost_locks(), 3);
  for (uint64_t index = 3; index < kFileCount; ++index) {
    EXPECT_EQ(set_lock(1, index, FileLockType::kShared), EAGAIN);
  }
}

TEST_P(ExpiredLockTransferTest, RestartsBeforeTheLeaseEndsCostOnlyTheContendedLocks) {
  restart_lock_servers();
  simulator.run_for(3s);
  lock_and_unlock_on_second_node(2);
  EXPECT_EQ(resume_and_count_lost_locks(), 2);
  for (uint64_t index = 2; index < kFileCount; ++index) {
    EXPECT_EQ(set_lock(1, index, FileLockType::kShared), EAGAIN);
  }
}

TEST_P(ExpiredLockTransferTest, LateTransferRestoresNoLockThatWasGrantedMeanwhile) {
  wait_for_file_lock_release();
  const uint64_t drop_count = get_counter("membership.lock_server_drops");
  const uint64_t rejection_count = get_counter("lock.server.rejected_expired_holds");
  SimulatedProcess& follower =
      *cluster.find_process({Role::kLockServer, 1 - cluster.get_coordinator()});
  follower.pause();
  ASSERT_TRUE(simulator.run_until(
      [&] { return get_counter("membership.lock_server_drops") > drop_count; }));
  lock_and_unlock_on_second_node(kFileCount);
  follower.resume();
  simulator.run_for(1s);
  if (GetParam() == FileLockKind::kFlock) {
    EXPECT_GT(get_counter("lock.server.rejected_expired_holds"), rejection_count);
  }
  EXPECT_EQ(resume_and_count_lost_locks(), kFileCount);
}

INSTANTIATE_TEST_SUITE_P(Kinds, ExpiredLockTransferTest,
                         testing::Values(FileLockKind::kFlock, FileLockKind::kByteRange));

// The servers lose their records, so only the other nodes know which locks were taken.
class ExpiredLockProposalTest : public ExpiredLockTransferTest {
 protected:
  ExpiredLockProposalTest() : ExpiredLockTransferTest(3) {}

  void SetUp() override {
    ExpiredLockTransferTest::SetUp();
    wait_for_file_lock_release();
  }
  void crash_hosts(std::initializer_list<HostId> hosts) {
    for (const HostId host : hosts) {
      cluster.kill_process(host);
      cluster.start_process(host);
    }
    simulator.run_for(5s);
  }
  void crash_lock_servers() { crash_hosts({{Role::kLockServer, 0}, {Role::kLockServer, 1}}); }
  void lock_other_files(uint32_t file_count) {
    for (uint32_t index = 0; index < file_count; ++index) {
      files.push_back({.number = files[0].number, .generation = files.back().generation + 1});
      ASSERT_EQ(set_lock(1, files.size() - 1, FileLockType::kExclusive), 0);
    }
  }
  void unmount_second_node() {
    cluster.request_unmount(1);
    ASSERT_TRUE(simulator.run_until([&] { return !cluster.find_process({Role::kNode, 1}); }));
  }
  // Node 1 is absent in the last view that node 0 sees.
  void repeat_pause_without_second_node() {
    unmount_second_node();
    ASSERT_EQ(resume_and_count_lost_locks(), 0);
    get_process(0).pause();
    wait_for_file_lock_release();
  }
};

TEST_P(ExpiredLockProposalTest, CrashesCostOnlyTheContendedLocks) {
  lock_and_unlock_on_second_node(2);
  crash_lock_servers();
  ASSERT_EQ(set_lock(2, 2, FileLockType::kShared), 0);
  EXPECT_EQ(resume_and_count_lost_locks(), 3);
  for (uint64_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(set_lock(1, index, FileLockType::kShared), index < 3 ? 0 : EAGAIN);
  }
}

TEST_P(ExpiredLockProposalTest, BlockServerRestartCostsOnlyTheContendedLocks) {
  lock_and_unlock_on_second_node(2);
  cluster.kill_process(kBlockServerHost);
  cluster.start_process(kBlockServerHost);
  EXPECT_EQ(resume_and_count_lost_locks(), 2);
}

TEST_P(ExpiredLockProposalTest, NodeThatLeftBeforeThePauseCostsNoLock) {
  repeat_pause_without_second_node();
  crash_hosts({kBlockServerHost});
  crash_hosts({kBlockServerHost});
  EXPECT_EQ(resume_and_count_lost_locks(), 0);
}

TEST_P(ExpiredLockProposalTest, RestartedNodeCostsOnlyItsLocks) {
  lock_and_unlock_on_second_node(2);
  crash_hosts({{Role::kNode, 1}});
  crash_lock_servers();
  EXPECT_EQ(resume_and_count_lost_locks(), 2);
  for (uint64_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(set_lock(1, index, FileLockType::kShared), index < 2 ? 0 : EAGAIN);
  }
}

TEST_P(ExpiredLockProposalTest, DeadNodeCostsOnlyTheLocksThatItTookOrFoundFree) {
  lock_and_unlock_on_second_node(2);
  const FileLockRequest request{
      .inode = files[2], .kind = GetParam(), .lock = {.owner = 1, .type = FileLockType::kShared}};
  ASSERT_FALSE(run(1, get_node(1).get_file_locks().find_conflict(request)).value());
  cluster.kill_process({Role::kNode, 1});
  crash_hosts({kBlockServerHost});
  EXPECT_EQ(resume_and_count_lost_locks(), 3);
}

TEST_P(ExpiredLockProposalTest, RecordCostsOneWritePerFileAndNoneAfterTheRejoin) {
  const uint64_t write_count = get_counter("fs.file_lock_usage_writes");
  lock_and_unlock_on_second_node(2);
  lock_and_unlock_on_second_node(2);
  EXPECT_EQ(get_counter("fs.file_lock_usage_writes") - write_count, 2);
  ASSERT_EQ(resume_and_count_lost_locks(), 2);
  lock_and_unlock_on_second_node(2);
  EXPECT_EQ(get_counter("fs.file_lock_usage_writes") - write_count, 2);
}

TEST_P(ExpiredLockProposalTest, FullRecordRestoresNoLockThatWasTaken) {
  lock_and_unlock_on_second_node(kFileCount);
  lock_other_files(10'000);
  crash_hosts({{Role::kNode, 2}});  // Under a later view, each sector is erased.
  lock_other_files(100);
  cluster.kill_process({Role::kNode, 1});
  crash_lock_servers();
  EXPECT_EQ(resume_and_count_lost_locks(), kFileCount);
}

TEST_P(ExpiredLockProposalTest, LocksTakenByANodeThatCameAndLeftAreLost) {
  repeat_pause_without_second_node();
  // After a restart, the slot's generations repeat.
  crash_hosts({kBlockServerHost, {Role::kNode, 1}});
  lock_and_unlock_on_second_node(kFileCount);
  unmount_second_node();
  crash_hosts({kBlockServerHost});
  EXPECT_EQ(resume_and_count_lost_locks(), kFileCount);
}

TEST_P(ExpiredLockProposalTest, NodeThatStartedDuringThePauseCostsOnlyItsLocks) {
  repeat_pause_without_second_node();
  crash_hosts({{Role::kNode, 1}});
  lock_and_unlock_on_second_node(2);
  crash_lock_servers();
  EXPECT_EQ(resume_and_count_lost_locks(), 2);
}

TEST_P(ExpiredLockProposalTest, NodeThatStartedAfterABlockServerRestartCostsOnlyItsLocks) {
  repeat_pause_without_second_node();
  crash_hosts({kBlockServerHost});
  crash_hosts({{Role::kNode, 1}});
  lock_and_unlock_on_second_node(2);
  crash_lock_servers();
  EXPECT_EQ(resume_and_count_lost_locks(), 2);
}

TEST_P(ExpiredLockProposalTest, SecondNewProcessOfANodeRestoresNoLockOfTheFirst) {
  repeat_pause_without_second_node();
  crash_hosts({{Role::kNode, 1}});
  lock_and_unlock_on_second_node(kFileCount);
  unmount_second_node();
  crash_hosts({kBlockServerHost, {Role::kNode, 1}});
  EXPECT_EQ(resume_and_count_lost_locks(), kFileCount);
}

TEST_P(ExpiredLockProposalTest, AnotherPausedNodeCostsOnlyItsLocks) {
  lock_and_unlock_on_second_node(2);
  get_process(1).pause();
  crash_lock_servers();
  const uint64_t lost_count = get_counter("fs.lost_file_lock_holders");
  get_process(0).resume();
  simulator.run_for(2s);
  get_process(1).resume();
  simulator.run_for(5s);
  get_attributes(0, root);
  EXPECT_EQ(get_counter("fs.lost_file_lock_holders") - lost_count, 2);
}

TEST_P(ExpiredLockProposalTest, ProposalOfAnInterruptedRejoinRestoresNothing) {
  lock_and_unlock_on_second_node(kFileCount);
  crash_lock_servers();
  const uint64_t proposal_count = get_counter("lock.server.file_lock_proposals");
  const uint64_t lost_count = get_counter("fs.lost_file_lock_holders");
  get_process(0).resume();
  ASSERT_TRUE(simulator.run_until(
      [&] { return get_counter("lock.server.file_lock_proposals") > proposal_count; }));
  get_process(0).pause();
  simulator.run_for(3s);
  resume_and_count_lost_locks();
  EXPECT_EQ(get_counter("fs.lost_file_lock_holders") - lost_count, kFileCount);
}

TEST_P(ExpiredLockProposalTest, LiveNodeThatHasLockedManyOtherFilesCostsNoLock) {
  lock_other_files(60'000);
  crash_lock_servers();
  EXPECT_EQ(resume_and_count_lost_locks(), 0);
}

TEST_P(ExpiredLockProposalTest, FullMemoryOfALiveNodeRestoresNoLockThatWasTaken) {
  lock_and_unlock_on_second_node(kFileCount);
  lock_other_files(140'000);
  crash_lock_servers();
  EXPECT_EQ(resume_and_count_lost_locks(), kFileCount);
}

// The record on the volume has only a hash of each file.
TEST_P(ExpiredLockProposalTest, EndedNodeThatHasLockedManyOtherFilesCostsNoLock) {
  lock_other_files(10'000);
  cluster.kill_process({Role::kNode, 1});
  crash_lock_servers();
  EXPECT_KNOWN_BUG(715, resume_and_count_lost_locks() == 0);
}

INSTANTIATE_TEST_SUITE_P(Kinds, ExpiredLockProposalTest,
                         testing::Values(FileLockKind::kFlock, FileLockKind::kByteRange));

}  // namespace
}  // namespace tandemfs
