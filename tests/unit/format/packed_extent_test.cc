#include <gmock/gmock.h>

#include "format/inode_pages.h"

namespace tandemfs {
namespace {

constexpr uint64_t kFirstAddress = kMebibyte;

// Each even block is written, and has half of its index as its checksum.
ExtentList make_alternating_extents(uint64_t block_count) {
  ExtentList extents;
  for (uint64_t block = 0; block < block_count; ++block) {
    Extent& extent = extents.emplace_back(
        Extent{block, kFirstAddress + block * kBlockBytes, 1, kExtentFlagChecksummed});
    if (block % 2 == 0) {
      extent.checksums = {static_cast<BlockChecksum>(block / 2)};
    } else {
      extent.flags |= kExtentFlagUnwritten;
    }
  }
  return extents;
}

MATCHER(is_same_extent, "") {
  const auto& [left, right] = arg;
  return left.file_block == right.file_block && left.address == right.address &&
         left.block_count == right.block_count && left.flags == right.flags &&
         left.checksums == right.checksums;
}

TEST(PackedExtentTest, NoChecksumIsDecodedAsAnUnwrittenBlock) {
  const ExtentNodePage node{{}, make_alternating_extents(7 * kChecksumGroupBlockCount)};
  ASSERT_TRUE(node.is_packed());
  EXPECT_THAT(ExtentNodePage::decode(node.encode()).value().items,
              testing::Pointwise(is_same_extent(), node.items));
}

TEST(PackedExtentTest, EntriesWithAGapKeepTheirOwnHeaders) {
  InodePage inode{{}, make_alternating_extents(40)};
  inode.items.erase(inode.items.begin() + 10);
  inode.items[20].address += kMebibyte;
  ASSERT_TRUE(inode.is_packed());
  EXPECT_EQ(sum_entry_bytes(inode.items), 4 * Extent::kHeaderBytes + 39 * sizeof(BlockChecksum));
  EXPECT_THAT(InodePage::decode(inode.encode()).value().items,
              testing::Pointwise(is_same_extent(), inode.items));
}

TEST(PackedExtentTest, PageThatFitsIsNotPacked) {
  const InodePage inode{{}, make_alternating_extents(10)};
  EXPECT_FALSE(inode.is_packed());
  EXPECT_EQ(inode.encode().size(),
            InodePage().encode().size() + 10 * Extent::kHeaderBytes + 5 * sizeof(BlockChecksum));
}

}  // namespace
}  // namespace tandemfs
