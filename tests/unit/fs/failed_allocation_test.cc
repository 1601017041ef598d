#include <linux/falloc.h>

#include "file_system_fixture.h"
#include "format/inode_pages.h"

namespace tandemfs {
namespace {

class FailedAllocationTest : public FileSystemTest {
 protected:
  FailedAllocationTest()
      : FileSystemTest({.node_count = 2,
                        .disk_bytes = 64 * kMebibyte,
                        .format = {.journal_bytes = kMinJournalBytes, .chunk_bytes = kMebibyte}}) {}

  int try_allocate(InodeId file, int mode, uint64_t offset, uint64_t length) {
    return get_error(run(0, get_node(0).allocate_range(caller, file, mode, offset, length)));
  }
};

TEST_F(FailedAllocationTest, ZeroRangeWithoutSpaceKeepsContentAndSize) {
  const std::string content(16 * kBlockBytes, 'x');
  const InodeId file = create_file(0, root, "file", content);
  EXPECT_EQ(try_allocate(file, FALLOC_FL_ZERO_RANGE, 0, kGibibyte), ENOSPC);
  EXPECT_TRUE(read(1, file) == content);
}

// Each call divides an extent, and the inode could not hold a header for each part.
TEST_F(FailedAllocationTest, ZeroRangeNeedsNoExtentNode) {
  constexpr uint64_t kBlockCount = 4 * (InodePage::kCapacityBytes / Extent::kHeaderBytes);
  std::string content(kBlockCount * kBlockBytes, 'x');
  const InodeId file = create_file(0, root, "file", content);
  ASSERT_EQ(try_allocate(create_file(0, root, "filler"), 0, 0, kGibibyte), ENOSPC);
  for (uint64_t offset = kBlockBytes; offset < content.size(); offset += 2 * kBlockBytes) {
    ASSERT_EQ(try_allocate(file, FALLOC_FL_ZERO_RANGE, offset, kBlockBytes), 0);
    content.replace(offset, kBlockBytes, kBlockBytes, '\0');
  }
  EXPECT_TRUE(read(1, file) == content);
}

TEST_F(FailedAllocationTest, AllocationOfASparseFileFitsTheSmallestJournal) {
  constexpr uint64_t kFileBytes = 2048 * kBlockBytes;
  const InodeId file = create_file(0, root, "file");
  for (uint64_t offset = 0; offset < kFileBytes; offset += 2 * kBlockBytes) {
    ASSERT_TRUE(write(0, file, offset, "x"));
  }
  EXPECT_EQ(try_allocate(file, 0, 0, kFileBytes), 0);
  EXPECT_GE(get_attributes(1, file).allocated_bytes, kFileBytes);
}

}  // namespace
}  // namespace tandemfs
