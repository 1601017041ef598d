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

TEST_F(RepeatedShortageTest, ConcurrentCallersShareTheWaitForOpenOrphans) {
  const Duration start_time = simulator.get_elapsed_time();
  const auto write_file = [&]() -> Task<> {
    EXPECT_EQ(get_error(co_await get_node(0).write(caller, file, 0, as_byte_span("data"))), ENOSPC);
  };
  const auto write_concurrently = [&]() -> Task<> {
    TaskScope writers;
    for (int count = 0; count < 200; ++count) {
      writers.spawn(write_file());
    }
    co_await writers.join();
  };
  run(0, write_concurrently());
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
