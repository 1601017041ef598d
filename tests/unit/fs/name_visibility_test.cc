#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFlushLatency = 100ms;

// Each test runs during the flush of a rename of tmp/old to new/moved on the same node.
class NameVisibilityTest : public FileSystemTest {
 protected:
  NameVisibilityTest() : FileSystemTest({.node_count = 2, .flush_latency = kFlushLatency}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    source = create_directory(0, root, "tmp");
    target = create_directory(0, root, "new");
    create_file(0, source, "old");
    create_file(0, target, "other");
    simulator.run_for(2s);
    cluster.spawn_client(0, rename_file());
    simulator.run_for(kFlushLatency / 10);
    ASSERT_FALSE(is_renamed);
  }

  Task<> rename_file() {
    (co_await get_node(0).rename(caller, source, "old", target, "moved", RenameMode::kReplace))
        .value();
    is_renamed = true;
  }

  InodeId source;
  InodeId target;
  bool is_renamed = false;
};

TEST_F(NameVisibilityTest, OtherNamesOfThePagesDoNotWait) {
  EXPECT_EQ(get_error(lookup(0, source, "absent")), ENOENT);
  EXPECT_TRUE(lookup(0, target, "other"));
  EXPECT_FALSE(is_renamed);
  const Duration start_time = simulator.get_elapsed_time();
  EXPECT_TRUE(create(0, source, "created"));
  // Its record takes one flush. A wait for the rename takes 1.9.
  EXPECT_LT(simulator.get_elapsed_time() - start_time, kFlushLatency * 3 / 2);
}

TEST_F(NameVisibilityTest, LookupOfTheSourceWaits) {
  EXPECT_EQ(get_error(lookup(0, source, "old")), ENOENT);
  EXPECT_TRUE(is_renamed);
}

TEST_F(NameVisibilityTest, CreationAtTheSourceWaits) {
  EXPECT_TRUE(create(0, source, "old"));
  EXPECT_TRUE(is_renamed);
}

TEST_F(NameVisibilityTest, CreationAtTheTargetWaitsBeforeItFails) {
  EXPECT_EQ(get_error(create(0, target, "moved")), EEXIST);
  EXPECT_TRUE(is_renamed);
}

TEST_F(NameVisibilityTest, DirectoryTimesWaitAfterAnotherCreation) {
  EXPECT_TRUE(create(0, source, "created"));
  get_attributes(0, source);
  EXPECT_TRUE(is_renamed);
}

}  // namespace
}  // namespace tandemfs
