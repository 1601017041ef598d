// Replay of images whose block has been converted. See journal/block-conversion.md.

#include <gtest/gtest.h>

#include "format/chunk_map.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

// The parameter selects live replay of slot 0 or full replay.
class ConvertedBlockTest : public testing::TestWithParam<bool>, public TestVolume {
 protected:
  Status crash_and_replay() {
    journal.reset();
    other_journal.reset();
    return replay(GetParam() ? std::optional<uint32_t>(0) : std::nullopt);
  }

  // The header of the conversion of `block` by a transaction with `version`.
  PageUpdate make_header(ChunkKind kind, uint64_t version) const {
    const uint64_t address = superblock.get_chunk_address(kPageChunk);
    ChunkMap map(address, superblock.chunk_bytes, ChunkKind::kPages, 0);
    map.convert_block(block, kind);
    map.conversion_floor = version - 1;
    return seal_update(address, version, map.encode());
  }
  PageUpdate make_tombstone(ChunkKind kind, uint64_t version) const {
    return seal_update(block, version, encode_empty_page(get_tombstone_type(kind)));
  }

  std::unique_ptr<Journal> journal = open_journal(0);
  std::unique_ptr<Journal> other_journal = open_journal(1);
  const uint64_t block = get_page_address(0);
};

INSTANTIATE_TEST_SUITE_P(Modes, ConvertedBlockTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Live" : "Full"; });

TEST_P(ConvertedBlockTest, KeepsFileDataAndWritesTheNeighboringPage) {
  const PageUpdate neighbor = make_page(get_page_address(1), 2);
  commit(*journal, {make_page(block, 2), neighbor});
  store_page(make_header(ChunkKind::kData, 5));
  disk.write_immediately(block, make_block(9));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(has_block(block, 9));
  EXPECT_TRUE(is_at_home(neighbor));
}

// A live replay sees this state if it reads the block before a conversion and the header after it.
TEST_P(ConvertedBlockTest, SkipsInodeAndDataFromAnEarlierUseWithTheSameKind) {
  const uint64_t data_block = get_block_address(0);
  commit(*journal, {make_inode(block, 3, 7)}, {make_data(block, 7, data_block, 1)});
  commit(*other_journal, {make_tombstone(ChunkKind::kInodes, 8)});
  store_page(make_header(ChunkKind::kInodes, 8));
  disk.write_immediately(block, make_block(9));
  disk.write_immediately(data_block, make_block(9));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_FALSE(is_at_home(make_inode(block, 3, 7)));
  EXPECT_TRUE(has_block(data_block, 9));
}

TEST_P(ConvertedBlockTest, CompletesTheFailedNodesOwnConversion) {
  commit(*journal, {make_header(ChunkKind::kPages, 8), make_tombstone(ChunkKind::kPages, 8)});
  store_page(make_header(ChunkKind::kPages, 8));
  disk.write_immediately(block, make_block(9));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_tombstone(ChunkKind::kPages, 8)));
}

TEST_P(ConvertedBlockTest, WritesALivePageBelowTheFloorOfALaterConversion) {
  store_page(make_tombstone(ChunkKind::kPages, 4));
  commit(*journal, {make_page(block, 5)});
  store_page(make_header(ChunkKind::kPages, 100));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_page(block, 5)));
}

TEST_P(ConvertedBlockTest, DoesNotWriteDataOfAFreedFileOverAPage) {
  const uint64_t inode = get_inode_address(0);
  commit(*journal, {make_inode(inode, 3, 7)}, {make_data(inode, 7, block, 1)});
  store_page(seal_update(inode, 4, encode_empty_page(PageType::kFreedInode)));
  store_page(make_header(ChunkKind::kPages, 8));
  store_page(make_page(block, 9));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_page(block, 9)));
}

}  // namespace
}  // namespace tandemfs
