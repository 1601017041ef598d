#include <gtest/gtest.h>

#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

class TrimTest : public testing::Test, public TestVolume {
 protected:
  // Returns how many records it removed.
  uint64_t trim(uint32_t slot) {
    const uint64_t initial_count = get_counter("replay.records_trimmed");
    EXPECT_TRUE(simulator.run(trim_journal(disk, slot)));
    return get_counter("replay.records_trimmed") - initial_count;
  }

  std::unique_ptr<Journal> journal = open_journal(0);
  const uint64_t page = get_page_address(0);
  const uint64_t inode = get_inode_address(0);
  const uint64_t block = get_block_address(0);
};

TEST_F(TrimTest, StopsAtABlockThatIsNotAtHomeAlthoughItsInodeIs) {
  commit(*journal, {make_page(page, 2)});
  commit(*journal, {make_inode(inode, 3, 7)}, {make_data(inode, 7, block, 1)});
  commit(*journal, {make_page(page, 4)});
  journal.reset();
  store_page(make_page(page, 4));
  store_page(make_inode(inode, 3, 7));
  EXPECT_EQ(trim(0), 1);
  ASSERT_TRUE(replay(std::nullopt));
  EXPECT_TRUE(has_block(block, 1));
  EXPECT_EQ(read_outcome(0).value().last_sequence, 3);
}

TEST_F(TrimTest, KeepsAPageWhoseChunkHeaderIsInAnotherJournal) {
  constexpr uint64_t kChunk = 5;
  const uint64_t address = get_unit_address(kChunk, ChunkKind::kPages, 0);
  const uint64_t header_address = superblock.get_chunk_address(kChunk);
  store_page(seal_update(header_address, 2, ChunkHeaderPage{{1, ChunkKind::kData}}.encode()));
  commit(*open_journal(1),
         {seal_update(header_address, 3, ChunkHeaderPage{{2, ChunkKind::kPages}}.encode())});
  commit(*journal, {make_page(address, 4)});
  journal.reset();
  EXPECT_EQ(trim(0), 0);
  EXPECT_EQ(trim(1), 0);
  ASSERT_TRUE(replay(std::nullopt));
  EXPECT_TRUE(is_at_home(make_page(address, 4)));
}

TEST_F(TrimTest, MakesWhatItFoundAtHomeDurable) {
  commit(*journal, {make_page(page, 2), make_inode(inode, 2, 7)}, {make_data(inode, 7, block, 1)});
  simulator.run(journal->write_all_home());
  journal.reset();
  EXPECT_EQ(trim(0), 1);
  disk.lose_power(PowerLossMode::kDropAll);
  ASSERT_TRUE(replay(std::nullopt));
  EXPECT_TRUE(is_at_home(make_page(page, 2)));
  EXPECT_TRUE(has_block(block, 1));
  EXPECT_EQ(read_outcome(0).value().last_sequence, 1);
}

}  // namespace
}  // namespace tandemfs
