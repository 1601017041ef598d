// Chunk headers that are wrong behind a valid checksum, or lost while a journal holds stale pages.

#include "known_bugs/known_bug.h"
#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

// The parameter is has_mixed_chunks.
class ChunkHeaderTest : public RepairTest, public testing::WithParamInterface<bool> {
 protected:
  ChunkHeaderTest() { has_mixed_chunks = GetParam(); }

  std::vector<StoredPage> list_pages(PageType type) const {
    std::vector<StoredPage> found = pages;
    std::erase_if(found, [&](const StoredPage& page) { return page.type != type; });
    return found;
  }

  // Calls `edit` with each header that is at home, and its version.
  void edit_headers(const std::function<void(ChunkHeaderPage&, uint64_t)>& edit) {
    for (const StoredPage& page : list_pages(PageType::kChunkHeader)) {
      const Bytes block = disk.read_immediately(page.address, kBlockBytes);
      if (extract_image(block, page.address, superblock.volume_id)) {
        edit_page<ChunkHeaderPage>(page.address, [&](ChunkHeaderPage& header) {
          edit(header, get_page_header(block).version);
        });
      }
    }
  }

  void declare_all_blocks_data() {
    edit_headers([](ChunkHeaderPage& header, uint64_t /*version*/) {
      header.kind = ChunkKind::kData;
      if (header.is_mixed != 0) {
        header.items[1] = 0;
      }
    });
  }

  // Leaves a directory and a file in a journal that holds no header of their chunks.
  void stop_with_journaled_files() {
    const uint64_t checkpoint_count = get_counter("journal.checkpoints");
    for (int index = 0; get_counter("journal.checkpoints") < checkpoint_count + 3; ++index) {
      create_file(0, create_directory(0, root, std::to_string(index)), "file", "at home");
      simulator.run_for(std::chrono::seconds(1));
    }
    create_file(0, create_directory(0, root, "journaled"), "file", "journaled");
    stop_by_power_loss();
  }

  // Journals a page at the first block of /small-0, and an inode at its second block whose data is
  // at its third. Their versions are older than the file.
  void stop_with_stale_journal() {
    stop_cleanly();
    const uint64_t inode = get_address("/small-0");
    const uint64_t version =
        get_page_header(disk.read_immediately(inode, kSectorBytes)).version - 1;
    for (const Extent& extent : edit_page<InodePage>(inode).items) {
      for (uint64_t index = 0; index < extent.block_count; ++index) {
        blocks.push_back(extent.address + index * kBlockBytes);
      }
    }
    const auto seal_update = [&](uint64_t address, Bytes image) {
      seal_page(image, address, version, superblock.volume_id);
      return PageUpdate{address, share_bytes(std::move(image))};
    };
    const auto journal = simulator.run(Journal::open(disk, superblock, 0, {})).value();
    const InodePage stale_inode{{.mode = S_IFREG, .data_epoch = 7}};
    simulator.run(journal->wait_until_durable(
        journal->append(std::array{seal_update(blocks[0], DirectoryPage().encode()),
                                   seal_update(blocks[1], stale_inode.encode())},
                        std::array{TestVolume::make_data(blocks[1], 7, blocks[2], 1)})));
  }

  std::vector<uint64_t> blocks;
};

INSTANTIATE_TEST_SUITE_P(Chunks, ChunkHeaderTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Mixed" : "Uniform"; });

TEST_P(ChunkHeaderTest, WrongKindsWithoutSummariesLoseNothing) {
  stop_cleanly();
  declare_all_blocks_data();
  for (const StoredPage& page : list_pages(PageType::kRegion)) {
    zero_page(page);
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_P(ChunkHeaderTest, WrongKindsLoseNoJournaledFile) {
  stop_with_journaled_files();
  declare_all_blocks_data();
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_P(ChunkHeaderTest, WrongVersionFloorsLoseNoJournaledFile) {
  stop_with_journaled_files();
  edit_headers(
      [](ChunkHeaderPage& header, uint64_t version) { header.version_floor = 2 * version; });
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_P(ChunkHeaderTest, StalePagesBehindAnIntactHeaderAreNoDamage) {
  stop_with_stale_journal();
  EXPECT_FALSE(run_repair().is_repaired);
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
}

TEST_P(ChunkHeaderTest, StalePagesBehindALostHeaderOverwriteNoData) {
  stop_with_stale_journal();
  for (const uint64_t block : blocks) {
    zero_page(
        {superblock.get_chunk_address(superblock.get_chunk_index(block)), PageType::kChunkHeader});
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
}

// The file's owner knows the volume id, and has guessed the address of a block.
TEST_P(ChunkHeaderTest, FileDataBehindALostHeaderIsNotTakenForAnInode) {
  constexpr uint32_t kForgedMode = S_IFREG | S_ISUID | 0755;
  stop_cleanly();
  const uint64_t inode = get_address("/small-0");
  const uint64_t block = edit_page<InodePage>(inode).items.front().address;
  Bytes image = InodePage{{.mode = kForgedMode, .link_count = 1}}.encode();
  seal_page(image, block, UINT32_MAX, superblock.volume_id);
  mount_all_nodes();
  ASSERT_TRUE(write(0, lookup(0, root, "small-0").value().id, 0, as_string_view(pad_image(image))));
  stop_cleanly();
  ASSERT_TRUE(
      extract_image(disk.read_immediately(block, kSectorBytes), block, superblock.volume_id));
  zero_page(
      {superblock.get_chunk_address(superblock.get_chunk_index(block)), PageType::kChunkHeader});
  const bool has_forged_file = std::ranges::any_of(
      repair_and_read_tree(), [](const auto& entry) { return entry.second.mode == kForgedMode; });
  EXPECT_KNOWN_BUG(733, !has_forged_file);
}

}  // namespace
}  // namespace tandemfs
