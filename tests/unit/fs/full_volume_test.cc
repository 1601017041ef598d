// The cost of ENOSPC, in simulated time.

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Each node has an open, unlinked file, whose space a shortage waits for.
class RepeatedShortageTest : public FileSystemTest {
 protected:
  RepeatedShortageTest() : FileSystemTest({.node_count = 2, .disk_bytes = 16 * kMebibyte}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    for (const uint32_t node : {0, 1}) {
      orphans[node] = create_file(node, root, "orphan", "content");
      ASSERT_TRUE(unlink(node, root, "orphan"));
    }
    file = create_file(0, root, "file");
    const InodeId filler = create_file(0, root, "filler");
    ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))),
              ENOSPC);
  }

  std::array<InodeId, 2> orphans;
  InodeId file;
};

TEST_F(RepeatedShortageTest, OpenOrphansAreNotWaitedForEachTime) {
  const Duration start_time = simulator.get_elapsed_time();
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  }
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, 3000);
}

TEST_F(RepeatedShortageTest, OrphansOpenOnAnotherNodeAreNotWaitedForEachTime) {
  ASSERT_TRUE(unlink(1, root, "filler"));
  const Duration start_time = simulator.get_elapsed_time();
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  }
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, 3000);
}

TEST_F(RepeatedShortageTest, SpaceOfAnOrphanIsUsableRightAfterItsClose) {
  for (const uint32_t node : {0, 1}) {
    ASSERT_EQ(get_error(write(0, file, node * kBlockBytes, "data")), ENOSPC);
    drop_reference(node, orphans[node]);
    EXPECT_TRUE(write(0, file, node * kBlockBytes, "data"));
  }
}

}  // namespace
}  // namespace tandemfs
