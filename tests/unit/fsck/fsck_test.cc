#include "fsck/fsck.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/fsck/sample_volume.h"

namespace tandemfs {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class FsckTest : public testing::Test, public SampleVolume {
 protected:
  FsckReport run_fsck() {
    const SimulatedDisk::Statistics before = disk.get_statistics();
    FsckReport report = simulator.run(check_volume(disk)).value();
    EXPECT_EQ(disk.get_statistics().write_count, before.write_count);
    EXPECT_EQ(disk.get_statistics().flush_count, before.flush_count);
    return report;
  }

  // Verifies that fsck reports `expected` after `damage`, and then restores the volume.
  void expect_error(const std::string& expected, const std::function<void()>& damage) {
    const Bytes original = disk.read_immediately(0, superblock.get_chunk_address(kDataChunk + 1));
    damage();
    EXPECT_THAT(run_fsck().errors, Contains(HasSubstr(expected)));
    disk.write_immediately(0, original);
    EXPECT_THAT(run_fsck().errors, IsEmpty());
  }

  template <typename PageT>
  void expect_page_error(uint64_t address, const std::string& expected,
                         const std::function<void(PageT&)>& edit) {
    expect_error(expected, [&] { edit_page<PageT>(address, edit); });
  }
  void expect_inode_error(uint64_t address, const std::string& expected,
                          const std::function<void(InodePage&)>& edit) {
    expect_page_error(address, expected, edit);
  }
  void expect_extra_entry_error(uint64_t address, const std::string& expected,
                                const DirectoryEntry& entry) {
    expect_error(expected,
                 [&] { edit_entries(address, [&](auto& entries) { entries.push_back(entry); }); });
  }

  std::vector<uint64_t> get_page_addresses() const {
    return {root,        root_page,   index_page, low_bucket,   high_bucket, file,
            sparse,      extent_node, outer,      outer_page,   inner,       orphan,
            orphan_page, reservation, free_queue, orphan_table, region,      data_header};
  }
};

TEST(EmptyVolumeTest, IsConsistentOnADeviceFullOfOldData) {
  Simulator simulator;
  SimulatedDisk disk(simulator, 64 * kMebibyte);
  disk.write_immediately(0, Bytes(disk.get_size(), 0xa5));
  EXPECT_THAT(simulator.run(check_volume(disk)).error().message, HasSubstr("not a tandemfs"));
  ASSERT_TRUE(simulator.run(format_volume(disk, {})));
  const FsckReport report = simulator.run(check_volume(disk)).value();
  EXPECT_THAT(report.errors, IsEmpty());
  EXPECT_EQ(report.directory_count, 1);
  EXPECT_EQ(report.used_bytes, 3 * kBlockBytes + kSectorBytes);
}

TEST_F(FsckTest, CountsAConsistentVolume) {
  const FsckReport report = run_fsck();
  EXPECT_THAT(report.errors, IsEmpty());
  EXPECT_EQ(report.file_count, 2);
  EXPECT_EQ(report.directory_count, 3);
  EXPECT_EQ(report.orphan_count, 2);
  EXPECT_EQ(report.unreplayed_journal_count, 0);
  EXPECT_EQ(report.reserved_bytes, 3 * kSectorBytes + kBlockBytes);
  // 7 inodes, 3 chunk headers, 8 pages and 4 data blocks.
  EXPECT_EQ(report.used_bytes, 7 * kSectorBytes + (3 + 8 + 4) * kBlockBytes);
  EXPECT_EQ(report.used_bytes + report.reserved_bytes + report.free_bytes,
            superblock.chunk_count * superblock.chunk_bytes);
}

TEST_F(FsckTest, TakesUnreplayedJournalsIntoAccount) {
  commit(*open_journal(2), {seal_update(file, 3, read_page<InodePage>(file).encode())});
  flip_bit(file + 100);
  const FsckReport report = run_fsck();
  EXPECT_THAT(report.errors, IsEmpty());
  EXPECT_EQ(report.unreplayed_journal_count, 1);
  EXPECT_FALSE(read_outcome(2));
}

TEST_F(FsckTest, DetectsJournalDamage) {
  expect_error("journal header of slot 2", [&] {
    flip_bit(superblock.get_journal_header_address(2));
    flip_bit(superblock.get_journal_header_address(2) + 1);
  });
  expect_error("states that it was durable", [&] {
    const auto journal = open_journal(0);
    commit(*journal, {make_inode(file, 3, 0)});
    commit(*journal, {make_inode(file, 4, 0)});
    for (const uint64_t position : {uint64_t{0}, superblock.journal_bytes / 2}) {
      flip_bit(superblock.get_journal_ring_offset(0) + position);
      flip_bit(superblock.get_journal_ring_offset(0) + position + 1);
    }
  });
}

TEST_F(FsckTest, FailsIfTheDeviceCannotBeRead) {
  disk.set_reads_failing(true);
  EXPECT_EQ(simulator.run(check_volume(disk)).error().code, EIO);
}

TEST_F(FsckTest, NamesEveryPageWithAFlippedBit) {
  for (const uint64_t address : get_page_addresses()) {
    for (const uint64_t offset : {40, 511}) {
      expect_error(fmt::format("{:#x} is corrupt", address), [&] { flip_bit(address + offset); });
    }
  }
}

TEST_F(FsckTest, DetectsAllocationErrors) {
  expect_error("allocated units with no owner", [&] { allocate(ChunkKind::kData); });
  expect_error("unexpected type", [&] {
    store_page(
        seal_update(allocate(ChunkKind::kInodes), 2, encode_empty_page(PageType::kFreedInode)));
  });
  expect_page_error<RegionPage>(region, "its summary has free_block_count",
                                [](auto& page) { --page.items[0].free_block_count; });
  expect_page_error<RegionPage>(region, "its summary has kind",
                                [](auto& page) { page.items[1].kind = ChunkKind::kData; });
  expect_page_error<RegionPage>(region, "chunk is free", [](auto& page) { page.items[2] = {}; });
  expect_page_error<RegionPage>(region, "of kind 0 has 0 free blocks",
                                [](auto& page) { page.items[9].free_block_count = 1; });
  expect_page_error<RegionPage>(region, "spare_inode_level 7",
                                [](auto& page) { page.items[0].spare_inode_level = 7; });
  expect_page_error<RegionPage>(region, "used_inode_count",
                                [](auto& page) { ++page.used_inode_count; });
  expect_page_error<RegionPage>(region, "spare_inode_count",
                                [](auto& page) { ++page.spare_inode_count; });
  expect_page_error<RegionPage>(region, "summaries", [](auto& page) { page.items.pop_back(); });
  expect_page_error<ChunkHeaderPage>(data_header, "not allocated",
                                     [](auto& page) { page.items[0] &= ~uint64_t{1}; });
  expect_page_error<ChunkHeaderPage>(data_header, "bitmap of exactly 15 units",
                                     [](auto& page) { page.items[0] |= uint64_t{1} << 15; });
  expect_page_error<ChunkHeaderPage>(superblock.get_chunk_address(kPageChunk), "version_floor",
                                     [](auto& page) { page.version_floor = 2; });
  expect_page_error<FreeQueuePage>(free_queue, "another owner", [&](auto& page) {
    page.items.push_back({file_blocks, 1, ChunkKind::kData});
  });
  expect_page_error<ReservationPage>(reservation, "refers to no valid inode", [&](auto& page) {
    page.items.push_back({file, 1, ChunkKind::kInodes});
  });
  expect_page_error<ReservationPage>(reservation, "not a valid range",
                                     [](auto& page) { page.items[0].unit_count = 1000; });
}

TEST_F(FsckTest, DetectsInodeAndExtentErrors) {
  expect_inode_error(file, "invalid mode", [](auto& inode) { inode.mode = 0644; });
  expect_inode_error(file, "link_count 1, but 2 links", [](auto& inode) { inode.link_count = 1; });
  expect_inode_error(outer, "expected at most 1", [](auto& inode) { inode.link_count = 2; });
  expect_inode_error(file, "block_count 3", [](auto& inode) { ++inode.block_count; });
  expect_inode_error(file, "beyond its size", [](auto& inode) { inode.size = kBlockBytes; });
  expect_inode_error(file, "of another kind",
                     [&](auto& inode) { inode.items[0].address = root_page; });
  expect_inode_error(file, "overlapping extent", [&](auto& inode) {
    inode.items = {{0, file_blocks, 1}, {0, file_blocks + kBlockBytes, 1}};
  });
  expect_inode_error(sparse, "expected inode", [](auto& inode) { inode.extent_depth = 2; });
  expect_inode_error(sparse, "invalid extent root", [](auto& inode) { inode.extent_depth = 9; });
  expect_inode_error(sparse, "misordered",
                     [&](auto& inode) { inode.items.push_back({5, allocate(ChunkKind::kPages)}); });
  expect_page_error<ExtentNodePage>(extent_node, "expected inode",
                                    [&](auto& node) { node.inode_address = file; });
}

TEST_F(FsckTest, AllowsBlocksBeyondTheSizeDuringTruncation) {
  uint32_t generation = 0;
  edit_page<InodePage>(file, [&](auto& inode) {
    inode.size = 0;
    inode.flags = kInodeFlagTruncating;
    generation = inode.generation;
  });
  EXPECT_THAT(run_fsck().errors, testing::ElementsAre(testing::HasSubstr("unfinished truncation")));
  edit_page<OrphanPage>(orphan_table, [&](auto& page) {
    page.items.push_back({.address = file, .generation = generation, .is_truncation = 1});
  });
  EXPECT_THAT(run_fsck().errors, IsEmpty());
}

TEST_F(FsckTest, DetectsOrphanErrors) {
  expect_page_error<OrphanPage>(orphan_table, "is in no orphan table",
                                [](auto& page) { page.items.pop_back(); });
  expect_page_error<OrphanPage>(orphan_table, "more than one orphan entry",
                                [](auto& page) { page.items.push_back(page.items[0]); });
  expect_page_error<OrphanPage>(orphan_table, "matches no inode",
                                [](auto& page) { ++page.items[0].generation; });
  expect_page_error<OrphanPage>(orphan_table, "is in an orphan table",
                                [&](auto& page) { page.items.push_back({file, kGeneration, 0}); });
  expect_page_error<ReservationPage>(reservation, "orphan_page_count",
                                     [](auto& page) { page.orphan_page_count = 9; });
  expect_extra_entry_error(orphan_page, "removed directory", make_entry("name", file, DT_REG));
}

TEST_F(FsckTest, DetectsDirectoryPageErrors) {
  expect_page_error<DirectoryPage>(low_bucket, "hash range", [](auto& page) { ++page.last_hash; });
  expect_page_error<DirectoryPage>(low_bucket, "states the owner",
                                   [](auto& page) { ++page.inode_generation; });
  expect_page_error<DirectoryPage>(index_page, "expected role",
                                   [](auto& page) { page.role = DirectoryRole::kBucket; });
  expect_page_error<DirectoryPage>(index_page, "malformed children",
                                   [](auto& page) { page.items.pop_back(); });
  expect_page_error<DirectoryPage>(index_page, "another owner", [&](auto& page) {
    page.items = encode_children(std::vector<DirectoryChild>{{0, index_page, 1}});
  });
  expect_page_error<DirectoryPage>(outer_page, "subdirectory_count 0, but 1",
                                   [](auto& page) { page.subdirectory_count = 0; });
}

TEST_F(FsckTest, DetectsEntryErrors) {
  expect_extra_entry_error(low_bucket, "out-of-range", {kMiddleHash, file, DT_REG, "name"});
  expect_extra_entry_error(inner_page, "hash of its name", {5, file, DT_REG, "name"});
  expect_extra_entry_error(inner_page, "invalid name", make_entry("a/b", file, DT_REG));
  expect_extra_entry_error(inner_page, "another type", make_entry("name", file, DT_LNK));
  expect_extra_entry_error(inner_page, "no valid inode", make_entry("name", 512, DT_REG));
  expect_extra_entry_error(outer_page, "duplicate name", make_entry("inner", file, DT_REG));
  expect_extra_entry_error(outer_page, "link_count 1, but 2", make_entry("name", inner, DT_DIR));
}

TEST_F(FsckTest, DetectsHierarchyErrors) {
  expect_inode_error(inner, "parent_address", [&](auto& inode) { inode.parent_address = root; });
  expect_inode_error(root, "root inode", [&](auto& inode) { inode.parent_address = outer; });
}

TEST_F(FsckTest, DetectsACycleThatIsOtherwiseConsistent) {
  edit_entries(get_bucket("outer"), [](auto& entries) {
    std::erase_if(entries, [](const DirectoryEntry& entry) { return entry.name == "outer"; });
  });
  edit_page<DirectoryPage>(root_page, [](auto& page) { page.subdirectory_count = 0; });
  edit_page<InodePage>(outer, [&](auto& inode) { inode.parent_address = inner; });
  write_directory(inner, inner_page, outer, {make_entry("outer", outer, DT_DIR)});
  EXPECT_THAT(run_fsck().errors,
              testing::ElementsAre(HasSubstr("not reachable"), HasSubstr("not reachable")));
}

// Random damage behind a valid checksum reaches every decoder.
TEST_F(FsckTest, CompletesAfterRandomChangesToSealedPages) {
  Random& random = simulator.get_random();
  uint64_t detected_count = 0;
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const uint64_t address = random.draw_element(get_page_addresses());
    const PageHeader header = get_page_header(disk.read_immediately(address, kSectorBytes));
    const Bytes original = disk.read_immediately(address, header.image_bytes);
    Bytes image = original;
    image[random.draw_between(sizeof(PageHeader), image.size() - 1)] ^= random.draw_between(1, 255);
    store_page(seal_update(address, header.version, image));
    detected_count += run_fsck().errors.empty() ? 0 : 1;
    store_page({address, share_bytes(original)});
  }
  // The rest changed fields that any value is valid for, such as times.
  EXPECT_GT(detected_count, 1000);
}

}  // namespace
}  // namespace tandemfs
