// One kind of damage at a time, with the exact tree that must result.

#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class StructureTest : public RepairTest {
 protected:
  void SetUp() override {
    RepairTest::SetUp();
    stop_cleanly();
  }
  void TearDown() override {
    if (cluster.are_all_nodes_mounted()) {
      expect_volume_is_usable();
    }
    RepairTest::TearDown();
  }

  void zero_inode(const std::string& path) { zero_page({get_address(path), PageType::kInode}); }
  InodePage edit_inode(const std::string& path, const std::function<void(InodePage&)>& edit) {
    return edit_page<InodePage>(get_address(path), edit);
  }
  InodePage read_inode(const std::string& path) { return edit_page<InodePage>(get_address(path)); }

  StoredPage find_fullest_bucket() {
    return std::ranges::max(find_pages("/large", PageType::kDirectory), {}, [&](StoredPage page) {
      return page.holds_names ? edit_page<DirectoryPage>(page.address).items.size() : 0;
    });
  }
};

TEST_F(StructureTest, CleanVolumeIsNotWritten) {
  const uint64_t write_count = disk.get_statistics().write_count;
  EXPECT_FALSE(run_repair().is_repaired);
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
}

TEST_F(StructureTest, LossOfAllAllocationStateLosesNothing) {
  for (const StoredPage& page : pages) {
    if (page.owner_address == 0) {
      zero_page(page);
    }
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(StructureTest, WrongBitmapsAndSummariesLoseNothing) {
  const uint64_t used_bytes = check_crash_image().used_bytes;
  int index = 0;
  for (const StoredPage& page : pages) {
    if (page.type == PageType::kChunkHeader) {
      edit_page<ChunkHeaderPage>(page.address, [&](ChunkHeaderPage& header) {
        std::ranges::fill(header.items, ++index % 2 == 0 ? 0 : UINT64_MAX);
      });
    } else if (page.type == PageType::kRegion) {
      edit_page<RegionPage>(page.address, [&](RegionPage& region) {
        std::ranges::generate(region.items,
                              [&] { return ChunkSummary{ChunkKind(++index % 4), 1}; });
      });
    }
  }
  EXPECT_EQ(run_repair().check.used_bytes, used_bytes);
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(StructureTest, ReservationOfUsedUnitsAndAWrongVersionFloorLoseNothing) {
  edit_page<ReservationPage>(superblock.get_reservation_address(0), [&](ReservationPage& page) {
    page.items = {{get_address("/link"), 1, ChunkKind::kInodes},
                  {read_inode("/small-0").items[0].address, 1, ChunkKind::kData}};
  });
  const uint64_t chunk = superblock.get_chunk_index(find_fullest_bucket().address);
  edit_page<ChunkHeaderPage>(superblock.get_chunk_address(chunk),
                             [](ChunkHeaderPage& header) { header.version_floor = 1'000'000; });
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(StructureTest, WrongCountsAreCorrected) {
  edit_inode("/link", [](InodePage& inode) { inode.link_count = 1; });
  edit_inode("/small-0", [](InodePage& inode) { inode.link_count = 0; });
  edit_inode("/small-1", [](InodePage& inode) { inode.link_count = 100'000; });
  edit_inode("/a", [](InodePage& inode) { inode.link_count = 0; });
  edit_inode("/a/b", [&](InodePage& inode) { inode.parent_address = get_address("/empty"); });
  edit_inode("/fragmented", [](InodePage& inode) { ++inode.block_count; });
  edit_inode("/preallocated", [](InodePage& inode) { ++inode.block_count; });
  edit_page<DirectoryPage>(read_inode("/a").directory_root_address,
                           [](DirectoryPage& page) { page.subdirectory_count = 7; });
  EXPECT_EQ(repair_and_read_tree(), tree);
  EXPECT_THAT(changes, HasSubstr("link count changed from 1 to 2"));
}

TEST_F(StructureTest, LostRootAndIndexPagesLoseNoName) {
  for (const StoredPage& page : find_pages("/large", PageType::kDirectory)) {
    if (!page.holds_names) {
      zero_page(page);
    }
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(StructureTest, FilesOfAZeroedBucketGoToLostAndFound) {
  const StoredPage bucket = find_fullest_bucket();
  const auto page = edit_page<DirectoryPage>(bucket.address);
  zero_page(bucket);
  const Tree actual = repair_and_read_tree();
  Tree expected = tree;
  const auto entries = decode_entries(page).value();
  for (const DirectoryEntry& entry : entries) {
    expected = move_to_lost_and_found(expected, "/large/" + std::string(entry.name), actual);
  }
  EXPECT_EQ(actual, expected);
}

TEST_F(StructureTest, CorruptBucketLosesOnlyItsDamagedEntries) {
  const StoredPage bucket = find_fullest_bucket();
  const auto page = edit_page<DirectoryPage>(bucket.address);
  auto entries = decode_entries(page).value();
  const Bytes header = disk.read_immediately(bucket.address, sizeof(PageHeader));
  // The first name is damaged, and the second entry refers to the inode of the third.
  const std::string damaged_name(entries[0].name.size(), 'x');
  edit_page<DirectoryPage>(bucket.address, [&](DirectoryPage& damaged_page) {
    auto damaged_entries = entries;
    damaged_entries[0].name = damaged_name;
    damaged_entries[1].inode_address = entries[2].inode_address;
    damaged_page.items = encode_entries(damaged_entries);
  });
  disk.write_immediately(bucket.address, header);
  const Tree actual = repair_and_read_tree();
  Tree expected = tree;
  for (const DirectoryEntry& entry : std::span(entries).first(3)) {
    expected = move_to_lost_and_found(expected, "/large/" + std::string(entry.name), actual);
  }
  EXPECT_GT(entries.size(), 3);
  EXPECT_EQ(actual, expected);
}

TEST_F(StructureTest, LostDirectoryInodesAreRecreatedInPlace) {
  for (const std::string path : {"", "/a/b", "/large"}) {
    zero_inode(path);
    tree[path].mode = S_IFDIR | 0700;
    tree[path].uid = 5;
  }
  run_repair({.owner_uid = 5});
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
  EXPECT_THAT(changes, HasSubstr("\"/a/b\": inode recreated"));
}

TEST_F(StructureTest, LostDirectoryLeavesItsSubtreeInLostAndFound) {
  zero_inode("/a/b");
  zero_page(find_pages("/a/b", PageType::kDirectory).at(0));
  const Tree actual = repair_and_read_tree();
  Tree expected = move_to_lost_and_found(tree, "/a/b/c", actual);
  expected.erase("/a/b");
  EXPECT_EQ(actual, expected);
}

TEST_F(StructureTest, DetachedCycleIsBroken) {
  remove_entry("/a", "b");
  add_entry("/a/b/c", "cycle", "/a/b");
  edit_inode("/a/b", [&](InodePage& inode) { inode.parent_address = get_address("/a/b/c"); });
  const Tree actual = repair_and_read_tree();
  // Either directory of the cycle may become its top.
  const std::string deep_path = actual.contains(get_lost_path("/a/b"))
                                    ? get_lost_path("/a/b") + "/c/deep"
                                    : get_lost_path("/a/b/c") + "/deep";
  EXPECT_EQ(actual.at(deep_path), tree.at("/a/b/c/deep"));
  EXPECT_EQ(actual.size(), tree.size() + 1);
}

TEST_F(StructureTest, FurtherNamesOfDirectoriesAreRemoved) {
  add_entry("/a/b/c", "ancestor", "/a");
  add_entry("/a/b", "root", "");
  add_entry("/a/b", "itself", "/a/b");
  add_entry("/empty", "shortcut", "/a/b/c");
  add_entry("/a", "invalid/name", "/link");
  add_entry("/a", "linked", "/link");
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(StructureTest, ZeroedFileInodeLosesOnlyThatFile) {
  zero_inode("/link");
  tree.erase("/link");
  tree.erase("/a/linked");
  EXPECT_EQ(repair_and_read_tree(), tree);
  EXPECT_THAT(changes, HasSubstr("\"/a/linked\": removed"));
}

TEST_F(StructureTest, ContentOfCorruptInodesGoesToLostAndFoundForRootOnly) {
  flip_bit(get_address("/small-1") + sizeof(PageHeader) + offsetof(InodeFields, uid));
  std::string content(399 * kBlockBytes, 0);
  for (uint64_t index = 0; index < 200; ++index) {
    fmt::format_to(&content[2 * index * kBlockBytes], "{}", index);
  }
  zero_inode("/fragmented");
  tree["/fragmented"].size = content.size();
  tree["/fragmented"].content_hash = std::hash<std::string>()(content);
  for (const std::string path : {"/small-1", "/fragmented"}) {
    tree[path].mode = S_IFREG | 0600;
    tree[path].uid = 0;
  }
  const Tree actual = repair_and_read_tree();
  EXPECT_EQ(actual, move_to_lost_and_found(move_to_lost_and_found(tree, "/small-1", actual),
                                           "/fragmented", actual));
}

TEST_F(StructureTest, LostExtentNodeLeavesAHole) {
  zero_page({read_inode("/fragmented").items.at(0).address, PageType::kExtentNode});
  Tree actual = repair_and_read_tree();
  const InodeId file = lookup(0, root, "fragmented").value().id;
  EXPECT_EQ(read(0, file, 0, 1), std::string(1, 0));
  EXPECT_EQ(read(0, file, 2 * kBlockBytes * 199), "199");
  drop_reference(0, file);
  actual["/fragmented"].content_hash = tree["/fragmented"].content_hash;
  EXPECT_EQ(actual, tree);
  EXPECT_THAT(changes, HasSubstr("\"/fragmented\": damaged"));
}

TEST_F(StructureTest, CrossLinkedBlocksAreCopied) {
  const InodePage source = read_inode("/small-0");
  edit_inode("/small-2", [&](InodePage& inode) { inode.items = source.items; });
  tree["/small-2"].content_hash = tree["/small-0"].content_hash;
  EXPECT_EQ(repair_and_read_tree(), tree);
  const InodeId file = lookup(0, root, "small-2").value().id;
  ASSERT_TRUE(write(0, file, 0, "changed"));
  drop_reference(0, file);
  EXPECT_EQ(read_path(1, root, "small-0"), std::string(9000, 'a'));
}

TEST_F(StructureTest, ExtentsIntoMetadataAreUnmapped) {
  const uint64_t bucket_address = find_fullest_bucket().address;
  edit_inode("/small-0", [&](InodePage& inode) {
    inode.items = {{0, bucket_address, 1}, {1, kVolumeBytes, 1}, {2, 0, 1}};
  });
  tree["/small-0"].content_hash = 0;
  EXPECT_EQ(repair_and_read_tree(), tree);
  const InodeId file = lookup(0, root, "small-0").value().id;
  for (uint64_t block = 0; block < 3; ++block) {
    EXPECT_EQ(get_error(run(0, get_node(0).read(file, block * kBlockBytes, 1))), EIO) << block;
  }
  for (const Extent& extent : read_inode("/small-0").items) {
    EXPECT_THAT(extent.address, testing::Not(testing::AnyOf(bucket_address, kVolumeBytes, 0)));
  }
  drop_reference(0, file);
}

TEST_F(StructureTest, LostAclGrantsNoAccess) {
  zero_page(find_pages("/attributed", PageType::kXattr).at(1));
  tree["/attributed"].xattrs.clear();
  tree["/attributed"].mode = S_IFREG | 0600;
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(StructureTest, OnlyAPrivateLostAndFoundIsReused) {
  mount_all_nodes();
  drop_reference(0, create_directory(0, root, "lost+found", 0755));
  const InodeId directory = create_directory(0, root, "lost+found.1", 0700);
  const std::string name = fmt::format("#{}", get_address("/a/b/c/deep") / kSectorBytes);
  create_file(0, directory, name, "from an earlier repair");
  stop_cleanly();
  remove_entry("/a/b/c", "deep");
  tree["/lost+found.1/" + name + ".1"] = tree.extract("/a/b/c/deep").mapped();
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(StructureTest, CorruptSuperblockIsRestored) {
  flip_bit(offsetof(Superblock, volume_id));
  EXPECT_EQ(repair_and_read_tree(), tree);
}

// A file can hold the image of another volume.
TEST_F(StructureTest, SuperblockCopyOfAnotherVolumeIsNotUsed) {
  SuperblockCopy foreign{superblock, INT64_MAX};
  foreign.superblock.volume_id = ~superblock.volume_id;
  foreign.superblock.journal_bytes += kBlockBytes;
  foreign.superblock.region_table_offset += kBlockBytes * superblock.slot_count;
  foreign.superblock.chunks_offset += superblock.chunk_bytes;
  foreign.superblock.root_inode_address += superblock.chunk_bytes;
  const uint64_t address = get_superblock_copy_address(foreign.superblock, 1);
  const Bytes foreign_sector = encode_superblock_copy(foreign);
  ASSERT_TRUE(decode_superblock_copy(foreign_sector, address));
  const Bytes volume = disk.read_immediately(0, kVolumeBytes);
  for (const bool has_first_copy : {true, false}) {
    disk.write_immediately(0, volume);
    disk.write_immediately(address, foreign_sector);
    flip_bit(offsetof(Superblock, volume_id));
    if (!has_first_copy) {
      flip_bit(get_superblock_copy_address(superblock, 0));
    }
    run_repair();
    const Bytes sector = disk.read_immediately(0, kSectorBytes);
    ASSERT_EQ(decode_superblock(sector, kVolumeBytes).value().volume_id, superblock.volume_id);
  }
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(StructureTest, MisdirectedPageGivesNoNameToAnotherDirectory) {
  const uint64_t source_address = read_inode("/a/b/c").directory_root_address;
  disk.write_immediately(read_inode("/empty").directory_root_address,
                         disk.read_immediately(source_address, kBlockBytes));
  remove_entry("/a/b/c", "deep");
  const Tree actual = repair_and_read_tree();
  EXPECT_EQ(actual, move_to_lost_and_found(tree, "/a/b/c/deep", actual));
}

TEST_F(StructureTest, MissingSuperblockIsRestoredOnlyOnRequest) {
  disk.write_immediately(0, Bytes(kMebibyte));
  const uint64_t write_count = disk.get_statistics().write_count;
  EXPECT_THAT(simulator.run(repair_volume(disk, {})).error().message,
              HasSubstr("--restore-superblock"));
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
  EXPECT_TRUE(run_repair({.restores_missing_superblock = true}).is_repaired);
  cluster.restore_volume();  // The view record was erased too.
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(StructureTest, VolumeOfTheFirstReleaseGainsSuperblockCopies) {
  for (const uint32_t slot : {0, 1}) {
    disk.write_immediately(superblock.get_journal_header_address(slot) + kSectorBytes,
                           Bytes(kSectorBytes));
  }
  flip_bit(offsetof(Superblock, chunk_count));
  EXPECT_THAT(simulator.run(repair_volume(disk, {})).error().message, HasSubstr("no copy"));
  flip_bit(offsetof(Superblock, chunk_count));
  EXPECT_FALSE(run_repair().is_repaired);
  flip_bit(offsetof(Superblock, chunk_count));
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST(SuperblockCopyTest, CopyOfAnEarlierVolumeIsNotUsed) {
  TestVolume volume;
  volume.simulator.run_for(std::chrono::seconds(1));
  const Superblock superblock =
      volume.simulator
          .run(format_volume(volume.disk, {.slot_count = 2, .journal_bytes = kMebibyte}))
          .value();
  volume.disk.write_immediately(0, Bytes(superblock.get_reservation_address(0)));
  ASSERT_TRUE(
      volume.simulator.run(repair_volume(volume.disk, {.restores_missing_superblock = true})));
  EXPECT_EQ(volume.disk.read_immediately(0, kSectorBytes), encode_superblock(superblock));
}

}  // namespace
}  // namespace tandemfs
