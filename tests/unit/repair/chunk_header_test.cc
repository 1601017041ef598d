// Chunk headers that are wrong behind a valid checksum, or lost while a journal holds stale pages.

#include <dirent.h>

#include "format/data_checksum.h"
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

// The owner of /small-0 knows the volume id, and has guessed the address of its first block.
class ForgedPageTest : public ChunkHeaderTest {
 protected:
  void SetUp() override {
    ChunkHeaderTest::SetUp();
    stop_cleanly();
    block = edit_page<InodePage>(get_address("/small-0")).items.front().address;
  }

  std::string forge_page(Bytes image, uint64_t address, uint64_t version = UINT32_MAX) const {
    seal_page(image, address, version, superblock.volume_id);
    return std::string(as_string_view(pad_image(image)));
  }
  std::string forge_inode(uint64_t address, uint64_t version = UINT32_MAX) const {
    return forge_page(InodePage{{.mode = S_IFREG | S_ISUID | 0755, .link_count = 1}}.encode(),
                      address, version);
  }

  // Overwrites the start of /small-0 as earlier releases did, and loses the header of its chunk.
  void expect_repair_ignores(std::string_view page) {
    disk.write_immediately(block, as_byte_span(page));
    edit_page<InodePage>(get_address("/small-0"), [this](InodePage& inode) {
      Extent& extent = inode.items.front();
      extent =
          add_checksums(extent, disk.read_immediately(block, extent.block_count * kBlockBytes));
    });
    mount_all_nodes();
    stop_cleanly();
    zero_page(
        {superblock.get_chunk_address(superblock.get_chunk_index(block)), PageType::kChunkHeader});
    EXPECT_EQ(repair_and_read_tree(), tree) << changes;
    expect_volume_is_usable();
  }

  uint64_t block = 0;
};

INSTANTIATE_TEST_SUITE_P(Chunks, ForgedPageTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Mixed" : "Uniform"; });

TEST_P(ForgedPageTest, FileDataBehindALostHeaderIsNotTakenForAnInode) {
  expect_repair_ignores(forge_inode(block));
}

TEST_P(ForgedPageTest, FileDataBehindALostHeaderRaisesNoVersion) {
  constexpr uint64_t kForgedVersion = uint64_t{1} << 63;
  expect_repair_ignores(forge_inode(block, kForgedVersion));
  const Bytes region = disk.read_immediately(superblock.get_region_address(0), kSectorBytes);
  EXPECT_LT(get_page_header(region).version, kForgedVersion);
}

TEST_P(ForgedPageTest, FileDataBehindALostHeaderAddsNoName) {
  const uint64_t directory = get_address("/empty");
  DirectoryPage page{
      {.inode_address = directory, .inode_generation = edit_page<InodePage>(directory).generation}};
  page.items = encode_entries(std::array{
      DirectoryEntry{hash_name(superblock, "stolen"), get_address("/small-1"), DT_REG, "stolen"}});
  expect_repair_ignores(forge_page(page.encode(), block, uint64_t{1} << 62));
}

TEST_P(ForgedPageTest, AttributeValueIsNeverTakenForAnInode) {
  constexpr uint64_t kValueOffset = sizeof(PageHeader) + sizeof(XattrPageFields) + 4 + 6;
  const auto set_value = [this](const std::string& value) {
    return run(0, get_node(0).set_xattr(caller, lookup(0, root, "small-0").value().id, "user.a",
                                        value, 0));
  };
  std::string value(kSectorBytes - kValueOffset, 'v');
  mount_all_nodes();
  ASSERT_TRUE(set_value(value));
  stop_cleanly();
  const uint64_t address = edit_page<InodePage>(get_address("/small-0")).xattr_address;
  value += forge_inode(address + kSectorBytes, uint64_t{1} << 62);
  mount_all_nodes();
  EXPECT_EQ(get_error(set_value(value)), EPERM);
  stop_cleanly();

  // As earlier releases stored it.
  edit_page<XattrPage>(address,
                       [&](XattrPage& page) { page.items = encode_xattrs({{"user.a", value}}); });
  ASSERT_TRUE(extract_image(disk.read_immediately(address + kSectorBytes, kSectorBytes),
                            address + kSectorBytes, superblock.volume_id));
  tree.at("/small-0").xattrs["user.a"] = value;
  zero_page(
      {superblock.get_chunk_address(superblock.get_chunk_index(address)), PageType::kChunkHeader});
  EXPECT_EQ(repair_and_read_tree(), tree) << changes;
}

TEST_P(ForgedPageTest, NoChangeOfAFileStoresAValidPage) {
  mount_all_nodes();
  const InodeId file = lookup(0, root, "small-0").value().id;
  const std::string inode = forge_inode(block + kSectorBytes);
  EXPECT_EQ(get_error(write(0, file, kSectorBytes, inode)), EPERM);
  EXPECT_EQ(get_error(write(0, file, 0, forge_page(DirectoryPage().encode(), block))), EPERM);
  EXPECT_EQ(read(1, file), std::string(9000, 'a'));

  // The same bytes at another address, and an inode whose last byte is wrong, are ordinary data.
  ASSERT_TRUE(write(0, file, 0, inode));
  ASSERT_TRUE(write(0, file, kSectorBytes, inode.substr(0, kSectorBytes - 1)));
  const uint64_t last_offset = 2 * kSectorBytes - 1;
  EXPECT_EQ(get_error(write(0, file, last_offset, std::string(1, '\0'))), EPERM);
  EXPECT_EQ(get_error(set_attributes(0, file, {.size = last_offset})), EPERM);
  EXPECT_EQ(get_error(run(
                0, get_node(0).allocate_range(
                       caller, file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, last_offset, 1))),
            EPERM);
}

TEST_P(ForgedPageTest, DirectWriteStoresNoValidPage) {
  constexpr uint64_t kFileBytes = 256 * kKibibyte;
  mount_all_nodes();
  const InodeId file = create_file(0, root, "large-file");
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, file, 0, 0, kFileBytes)));
  stop_cleanly();
  const auto inode = edit_page<InodePage>(get_address("/large-file"));
  const uint64_t address =
      inode.extent_depth == 0
          ? inode.items.front().address
          : edit_page<ExtentNodePage>(inode.items.front().address).items.front().address;
  mount_all_nodes();
  std::string content = forge_inode(address);
  content.resize(kFileBytes);
  EXPECT_EQ(get_error(write(0, lookup(0, root, "large-file").value().id, 0, content)), EPERM);
}

}  // namespace
}  // namespace tandemfs
