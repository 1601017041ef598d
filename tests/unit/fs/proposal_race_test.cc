// Another node uses a file while its former holder proposes its ranges, and gets the reply late.

#include "counters.h"
#include "file_system_fixture.h"
#include "fs/coherence/file_locks.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRangeCount = 100;

// The parameters are the other node, and the lock server whose replies to it are delayed.
class ProposalRaceTest : public FileSystemTest,
                         public testing::WithParamInterface<std::tuple<uint32_t, uint32_t>> {
 protected:
  ProposalRaceTest() : FileSystemTest({.node_count = 5}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    expect_faults();
    file = create_file(0, root, "file");
    for (uint64_t index = 0; index < kRangeCount; ++index) {
      ASSERT_TRUE(run(0, get_node(0).get_file_locks().set_lock(make_request(2 * index))));
    }
    get_process(0).pause();
    simulator.run_for(3s);
    cluster.kill_process({Role::kLockServer, 0});
    cluster.kill_process({Role::kLockServer, 1});
    cluster.start_all_processes();
    simulator.run_for(5s);

    const uint64_t proposal_count = get_counter("lock.server.file_lock_proposals");
    get_process(0).resume();
    ASSERT_TRUE(simulator.run_until(
        [&] { return get_counter("lock.server.file_lock_proposals") > proposal_count + 1; }));
    simulator.get_network().partition_one_way(
        HostId{Role::kLockServer, std::get<1>(GetParam())}.get_name(),
        HostId{Role::kNode, other_node}.get_name());
    simulator.schedule(500ms, [this] { simulator.get_network().heal_all(); });
  }

  FileLockRequest make_request(uint64_t offset) const {
    return {.inode = file,
            .handle = 1,
            .lock = {.owner = 1, .range = {offset, offset + 1}, .type = FileLockType::kExclusive}};
  }
  FileLocks& get_other_locks() { return get_node(other_node).get_file_locks(); }
  uint64_t count_lost_holders() {
    get_attributes(0, root);
    return get_counter("fs.lost_file_lock_holders") - initial_lost_count;
  }

  const uint32_t other_node = std::get<0>(GetParam());
  const uint64_t initial_lost_count = get_counter("fs.lost_file_lock_holders");
  InodeId file;
};

TEST_P(ProposalRaceTest, GrantedRangeIsLost) {
  ASSERT_TRUE(run(other_node, get_other_locks().set_lock(make_request(2))));
  EXPECT_EQ(count_lost_holders(), 1);
}

TEST_P(ProposalRaceTest, RangeThatWasFoundFreeIsLost) {
  ASSERT_FALSE(run(other_node, get_other_locks().find_conflict(make_request(2))).value());
  EXPECT_EQ(count_lost_holders(), 1);
}

TEST_P(ProposalRaceTest, RangeThatWasFoundFreeBeforeItsProposalIsLost) {
  const FileLockRequest last_range = make_request(2 * (kRangeCount - 1));
  ASSERT_FALSE(run(other_node, get_other_locks().find_conflict(last_range)).value());
  EXPECT_EQ(count_lost_holders(), 1);
}

TEST_P(ProposalRaceTest, AllRangesOfAnUnusedFileAreKept) {
  EXPECT_EQ(count_lost_holders(), 0);
  for (uint64_t offset = 0; offset < 2 * kRangeCount; ++offset) {
    EXPECT_EQ(get_error(run(other_node, get_other_locks().set_lock(make_request(offset)))),
              offset % 2 == 0 ? EAGAIN : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Links, ProposalRaceTest,
                         testing::Combine(testing::Range(1U, 5U), testing::Range(0U, 2U)));

}  // namespace
}  // namespace tandemfs
