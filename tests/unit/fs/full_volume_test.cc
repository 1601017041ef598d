// The cost of ENOSPC, in simulated time.

#include <linux/falloc.h>

#include "counters.h"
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

class ClusterWideShortageTest : public FileSystemTest {
 protected:
  static constexpr uint32_t kNodeCount = 32;

  ClusterWideShortageTest()
      : FileSystemTest({.node_count = kNodeCount,
                        .disk_bytes = 64 * kMebibyte,
                        .format = {.journal_bytes = 256 * kKibibyte},
                        .flush_latency = 1ms}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      files.push_back(create_file(node, root, std::to_string(node)));
    }
    filler = create_file(0, root, "filler");
    ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))),
              ENOSPC);
  }

  // Every node appends a block at once. Returns the errors.
  std::vector<int> append_on_all_nodes() {
    std::vector<int> errors;
    const std::string block(kBlockBytes, 'x');
    const auto append_block = [&](uint32_t node) -> Task<> {
      errors.push_back(get_error(
          co_await get_node(node).write(caller, files[node], std::nullopt, as_byte_span(block))));
    };
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.spawn_client(node, append_block(node));
    }
    EXPECT_TRUE(simulator.run_until([&] { return errors.size() == kNodeCount; }, 1min));
    return errors;
  }

  std::vector<InodeId> files;
  InodeId filler;
};

TEST_F(ClusterWideShortageTest, NodesThatFailAtOnceShareTheSearchForSpace) {
  Duration start_time = simulator.get_elapsed_time();
  ASSERT_EQ(get_error(write(1, files[1], 0, "data")), ENOSPC);
  const Duration single_duration = simulator.get_elapsed_time() - start_time;
  start_time = simulator.get_elapsed_time();
  EXPECT_THAT(append_on_all_nodes(), testing::Each(ENOSPC));
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1us, 8 * single_duration / 1us);
}

TEST_F(ClusterWideShortageTest, EveryFreedBlockGoesToOneOfTheNodesThatCompete) {
  uint64_t offset = 0;
  for (const uint64_t block_count : {1, 5, 20, 32}) {
    ASSERT_THAT(append_on_all_nodes(), testing::Each(ENOSPC));
    const uint64_t length = block_count * kBlockBytes;
    ASSERT_TRUE(run(
        0, get_node(0).allocate_range(caller, filler, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                      std::exchange(offset, offset + length), length)));
    EXPECT_EQ(std::ranges::count(append_on_all_nodes(), 0), block_count);
  }
}

class RootReserveTest : public FileSystemTest {
 protected:
  RootReserveTest() : FileSystemTest({.node_count = 1, .disk_bytes = 64 * kMebibyte}) {}
};

TEST_F(RootReserveTest, UserWritesAllPreallocatedBlocks) {
  constexpr uint64_t kFileBytes = 4 * kMebibyte;
  ASSERT_TRUE(set_attributes(0, root, {.mode = 0777}));
  caller.uid = 5001;
  const InodeId file = create_file(0, root, "file");
  const InodeId filler = create_file(0, root, "filler");
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, file, 0, 0, kFileBytes)));
  ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))), ENOSPC);
  for (uint64_t offset = 0; offset < kFileBytes; offset += 2 * kBlockBytes) {
    ASSERT_TRUE(write(0, file, offset, "data")) << "offset " << offset;
  }
  EXPECT_EQ(get_error(write(0, file, kFileBytes, "data")), ENOSPC);
  EXPECT_EQ(get_error(create(0, root, "directory", S_IFDIR | 0755)), ENOSPC);
}

TEST_F(RootReserveTest, ExtentNodesOfUsersLeaveSpaceForRoot) {
  constexpr uint64_t kFileBytes = 15 * kBlockBytes;
  ASSERT_TRUE(set_attributes(0, root, {.mode = 0777}));
  const InodeId root_file = create_file(0, root, "root");
  caller.uid = 5001;
  std::vector<InodeId> files;
  while (const Result<Attributes> file = create(0, root, std::to_string(files.size()))) {
    if (!run(0, get_node(0).allocate_range(caller, file->id, 0, 0, kFileBytes))) {
      break;
    }
    files.push_back(file->id);
  }
  ASSERT_GT(files.size(), 500);
  for (const InodeId file : files) {
    for (uint64_t offset = 0; offset < kFileBytes; offset += 2 * kBlockBytes) {
      ASSERT_TRUE(write(0, file, offset, "data"));
    }
  }
  caller.uid = 0;
  EXPECT_TRUE(write(0, root_file, 0, std::string(16 * kBlockBytes, 'r')));
}

class FullOrphanTableTest : public FileSystemTest {
 protected:
  FullOrphanTableTest()
      : FileSystemTest(
            {.node_count = 1,
             .disk_bytes = 16 * kMebibyte,
             .format = {.journal_bytes = 64 * kKibibyte, .chunk_bytes = 256 * kKibibyte}}) {}
};

TEST_F(FullOrphanTableTest, LargeTruncationFreesSpace) {
  constexpr uint64_t kFileCount = 300;  // More than the orphan table holds.
  const InodeId log = create_file(0, root, "log");
  for (uint64_t index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(write(0, log, 2 * index * kBlockBytes, "data"));
    create_file(0, root, std::to_string(index));
  }
  const InodeId filler = create_file(0, root, "filler");
  for (uint64_t offset = 0; write(0, filler, offset, "data");) {
    offset += kBlockBytes;
  }
  for (uint64_t index = kFileCount; create(0, root, std::to_string(index));) {
    ++index;
  }
  const uint64_t wait_count = get_counter("fs.waits_for_orphan_table");
  for (uint64_t index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(unlink(0, root, std::to_string(index)));
  }
  ASSERT_GT(get_counter("fs.waits_for_orphan_table"), wait_count);

  ASSERT_TRUE(set_attributes(0, log, {.size = 0}));
  EXPECT_TRUE(write(0, log, 0, std::string(kMebibyte, 'x')));
}

}  // namespace
}  // namespace tandemfs
