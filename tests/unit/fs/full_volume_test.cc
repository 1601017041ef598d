// The cost of ENOSPC, in simulated time.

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
