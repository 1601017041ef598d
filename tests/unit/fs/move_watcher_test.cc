// What a node that watches many directories does for a move, and after a rejoin.

#include "fs/coherence/move_watcher.h"

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Node 0 watches, and node 1 moves.
class MoveWatcherTest : public FaultInjectionTest {
 protected:
  static constexpr size_t kDirectoryCount = 2000;

  void SetUp() override {
    FaultInjectionTest::SetUp();
    target = create_directory(1, root, "target");
    const Scheduler::Activation activation(get_process(0));
    get_watcher().add_follower(follower_);
  }

  MoveWatcher& get_watcher() { return get_node(0).get_move_watcher(); }

  void watch_directories(bool is_restored = false) {
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      directories.push_back(create_directory(0, root, std::to_string(index)));
      if (!is_restored) {
        const Scheduler::Activation activation(get_process(0));
        get_watcher().add_watch(directories.back(), /*is_restored=*/false);
      }
    }
    for (size_t index = 0; is_restored && index < kDirectoryCount; ++index) {
      const Scheduler::Activation activation(get_process(0));
      get_watcher().add_watch(directories[index], /*is_restored=*/true);
    }
  }

  void move_directory(size_t index) {
    const std::string name = std::to_string(index);
    ASSERT_TRUE(rename(1, root, name, target, name));
    run(1, get_node(1).get_move_watcher().announce_move(directories[index], origin_));
  }

  void fence_watching_node() {
    isolate_first_node();
    simulator.run_for(5s);
  }

  // Returns when a path walk on the watching node would.
  void rejoin_watching_node() {
    end_isolation();
    get_attributes(0, root);
    run(0, get_watcher().wait_for_resumed_watches());
  }

  InodeId target;
  std::vector<InodeId> directories;
  std::map<InodeId, uint64_t> followed_parents;
  size_t max_running_count = 0;

 private:
  Task<> follow_directory(InodeId directory) {
    max_running_count = std::max(max_running_count, ++running_count_);
    const Attributes attributes = (co_await get_node(0).get_inode_fields(directory)).value();
    co_await sleep_for(50ms);
    followed_parents[directory] = attributes.parent_number;
    --running_count_;
  }

  size_t running_count_ = 0;
  const MoveWatcher::Follower follower_ = std::bind_front(&MoveWatcherTest::follow_directory, this);
  const MoveWatcher::Follower origin_;
};

TEST_F(MoveWatcherTest, MoveWaitsForTheFollowerOfItsDirectoryOnly) {
  watch_directories();
  move_directory(7);
  EXPECT_THAT(followed_parents, testing::ElementsAre(std::pair(directories[7], target.number)));
}

TEST_F(MoveWatcherTest, RejoinFollowsOnlyTheDirectoriesThatHaveMoved) {
  watch_directories();
  for (const size_t index : {5, 6}) {
    fence_watching_node();
    move_directory(index);
    followed_parents.clear();
    rejoin_watching_node();
    run(0, get_watcher().wait_for_missed_moves());
    EXPECT_THAT(followed_parents,
                testing::ElementsAre(std::pair(directories[index], target.number)));
  }
  move_directory(7);
  EXPECT_EQ(followed_parents[directories[7]], target.number);
}

TEST_F(MoveWatcherTest, CallersDoNotWaitForTheGuardsAfterARejoin) {
  watch_directories();
  fence_watching_node();
  const uint64_t initial_count = get_counter("fs.restored_directory_watches");
  rejoin_watching_node();
  EXPECT_LT(get_counter("fs.restored_directory_watches") - initial_count, kDirectoryCount / 2);
  run(0, get_watcher().wait_for_missed_moves());
  EXPECT_EQ(get_counter("fs.restored_directory_watches") - initial_count, kDirectoryCount);
}

// Restored watches all need their followers, so most of them are without a guard for a long time.
TEST_F(MoveWatcherTest, MoveWaitsForAWatchThatHasNoGuardYet) {
  watch_directories(/*is_restored=*/true);
  run(0, get_watcher().wait_for_resumed_watches());
  size_t index = 0;
  for (; get_watcher().may_have_missed_moves(); ++index) {
    move_directory(index);
    EXPECT_EQ(followed_parents[directories[index]], target.number) << "directory " << index;
  }
  EXPECT_GT(index, 5);
  EXPECT_EQ(followed_parents.size(), kDirectoryCount);
  EXPECT_LT(max_running_count, kDirectoryCount / 10);
}

TEST_F(MoveWatcherTest, WatchEndsWithItsLastRemoval) {
  watch_directories();
  for (const size_t index : {0, 1}) {
    const Scheduler::Activation activation(get_process(0));
    get_watcher().add_watch(directories[0], /*is_restored=*/false);
    get_watcher().remove_watch(directories[index]);
  }
  move_directory(0);
  move_directory(1);
  EXPECT_THAT(followed_parents, testing::ElementsAre(std::pair(directories[0], target.number)));
}

}  // namespace
}  // namespace tandemfs
