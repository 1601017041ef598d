// The storage loses the write of an inode whose blocks another file has reused.

#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

// The parameter is whether the volume is full.
class SharedBlockTest : public RepairTest, public testing::WithParamInterface<bool> {};

TEST_P(SharedBlockTest, BlocksStayWithTheFileWhoseChecksumsMatch) {
  const InodeId first = create_file(0, root, "first");
  const InodeId second = create_file(0, root, "second");
  ASSERT_TRUE(write(0, first.number < second.number ? second : first, 0,
                    std::string(48 * kBlockBytes, 'x')));
  if (GetParam()) {
    const InodeId filler = create_file(0, root, "preallocated filler");
    ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, FALLOC_FL_KEEP_SIZE, 0,
                                                          kVolumeBytes))),
              ENOSPC);
  }
  stop_cleanly();
  // The repair visits the lower address first.
  const std::string stale_path = first.number < second.number ? "/first" : "/second";
  const std::string intact_path = first.number < second.number ? "/second" : "/first";
  const auto intact = edit_page<InodePage>(get_address(intact_path));
  edit_page<InodePage>(get_address(stale_path), [&](InodePage& inode) {
    inode.size = intact.size;
    inode.block_count = intact.block_count;
    inode.items = intact.items;
    for (Extent& extent : inode.items) {
      std::ranges::fill(extent.checksums, BlockChecksum{1});
    }
  });

  const Tree actual = repair_and_read_tree();
  EXPECT_EQ(actual.at(intact_path), tree.at(intact_path));
  EXPECT_EQ(actual.at(stale_path).content_hash, 0);
  EXPECT_THAT(changes, HasSubstr(stale_path + "\": damaged"));
  EXPECT_THAT(changes, testing::Not(HasSubstr(intact_path)));
}

TEST_F(RepairTest, HoleOfAFileWithExtentNodesAndASharedBlockStaysAHole) {
  constexpr uint64_t kBlockCount = 300;
  const InodeId first = create_file(0, root, "first");
  const InodeId second = create_file(0, root, "second");
  const bool is_first_lower = first.number < second.number;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_TRUE(block == 1 || write(0, is_first_lower ? second : first, block * kBlockBytes,
                                    std::string(kBlockBytes, 'x')));
  }
  stop_cleanly();
  const std::string holed_path = is_first_lower ? "/second" : "/first";
  const auto holed = edit_page<InodePage>(get_address(holed_path));
  ASSERT_EQ(holed.extent_depth, 1);
  const Extent shared =
      clip_extent(edit_page<ExtentNodePage>(holed.items.at(0).address).items.at(0), 0, 1);
  edit_page<InodePage>(get_address(is_first_lower ? "/first" : "/second"), [&](InodePage& inode) {
    inode.size = kBlockBytes;
    inode.block_count = 1;
    inode.items = {shared};
  });
  EXPECT_EQ(repair_and_read_tree().at(holed_path), tree.at(holed_path));
}

TEST_F(RepairTest, StaleInodeThatExceedsTheFreeSpaceIsRepaired) {
  stop_cleanly();
  edit_page<InodePage>(get_address("/small-0"), [](InodePage& inode) {
    inode.size = kVolumeBytes;
    inode.block_count = kVolumeBytes / kBlockBytes + 1;
    inode.extent_depth = 1;
    inode.items = {{0, 0}};
  });
  tree["/small-0"].size = kVolumeBytes;
  tree["/small-0"].content_hash = 0;
  EXPECT_EQ(repair_and_read_tree(), tree);
}

INSTANTIATE_TEST_SUITE_P(FreeSpace, SharedBlockTest, testing::Bool());

}  // namespace
}  // namespace tandemfs
