// After a loss of durable writes, no user can read another's data.

#include "simulation/cluster/stored_file.h"
#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class LostWriteTest : public RepairTest {
 protected:
  Tree repair_after_lost_writes() {
    EXPECT_TRUE(run_repair({.has_lost_writes = true}).is_repaired);
    mount_all_nodes();
    return read_tree();
  }
};

TEST_F(LostWriteTest, FileWithForeignDataIsListedAndPrivate) {
  stop_cleanly();
  for (const char* path : {"/link", "/symlink"}) {
    const uint64_t address = edit_page<InodePage>(get_address(path)).items.at(0).address;
    disk.write_immediately(address, Bytes(kBlockBytes, 'x'));
  }
  const Tree repaired = repair_after_lost_writes();
  for (const std::string& path :
       {std::string("/link"), std::string("/a/linked"), get_lost_path("/symlink")}) {
    EXPECT_THAT(changes,
                HasSubstr(fmt::format(
                    "{:?}: damaged; it may hold another file's data; made private, from owner 1000",
                    path)));
    EXPECT_EQ(repaired.at(path).uid, 0);
    EXPECT_EQ(repaired.at(path).mode, S_IFREG | 0600);
    EXPECT_EQ(repaired.at(path).content_hash, 0);
    tree.erase(path);
  }
  tree.erase("/symlink");
  EXPECT_FALSE(repaired.contains("/symlink"));
  for (const auto& [path, state] : tree) {
    EXPECT_EQ(repaired.at(path), state) << path;
  }
}

TEST_F(LostWriteTest, IntactFilesMatchTheirChecksums) {
  const InodeId file = create_file(0, root, "file", "replaced");
  ASSERT_TRUE(set_attributes(0, file, {.size = 0}));
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, file, FALLOC_FL_KEEP_SIZE, 0, 50000)));
  for (const size_t length : {100, 3996, 4096, 5000, 1, 200000, 1000000}) {
    ASSERT_TRUE(write(length % 2, file, std::nullopt, std::string(length, char(length))));
  }
  ASSERT_TRUE(write(1, file, 4000, std::string(200, 'x')));
  ASSERT_TRUE(set_attributes(0, file, {.size = 2 * kMebibyte}));
  ASSERT_TRUE(write(1, file, 1500000, std::string(10000, 'y')));
  stop_by_power_loss();
  EXPECT_EQ(repair_after_lost_writes(), tree) << changes;
}

TEST_F(LostWriteTest, FileOfFormat2IsVerifiedByItsLegacyChecksum) {
  stop_cleanly();
  for (const char* path : {"/small-0", "/fragmented"}) {
    StoredFile(disk, superblock, get_address(path))
        .remove_block_checksums(/*has_legacy_checksum=*/true);
  }
  ASSERT_TRUE(StoredFile(disk, superblock, get_address("/small-0")).damage_block(0));
  FileState& damaged = tree.at("/small-0");
  damaged = {.address = damaged.address, .mode = S_IFREG | 0600, .size = damaged.size};
  EXPECT_EQ(repair_after_lost_writes(), tree);
}

TEST_F(LostWriteTest, RebuiltExtentTreeKeepsTheChecksumsOfDamagedData) {
  const InodeId file = create_file(0, root, "file", std::string(3 * kMebibyte, 'x'));
  stop_cleanly();
  ASSERT_TRUE(StoredFile(disk, superblock, get_address("/file")).damage_block(300));
  edit_page<InodePage>(get_address("/file"), [](InodePage& inode) { ++inode.block_count; });
  repair_and_read_tree();
  EXPECT_THAT(changes, HasSubstr(fmt::format("inode {}: rewritten", file.number)));
  EXPECT_EQ(get_error(run(0, get_node(0).read(file, 300 * kBlockBytes, 1))), EIO);
  EXPECT_TRUE(read(0, file, 0, 300 * kBlockBytes) == std::string(300 * kBlockBytes, 'x'));
}

TEST_F(LostWriteTest, BlocksOfALostExtentNodeDoNotReadAsZeros) {
  const std::string content(8 * kMebibyte, 'x');
  const InodeId file = create_file(0, root, "file", content);
  stop_cleanly();
  const ExtentList leaves = edit_page<InodePage>(get_address("/file")).items;
  zero_page({.address = leaves.at(1).address, .type = PageType::kExtentNode});
  repair_and_read_tree();
  EXPECT_THAT(changes, HasSubstr("\"/file\": damaged"));
  for (uint64_t block = 0; block < content.size() / kBlockBytes; ++block) {
    const Result<Bytes> data = run(0, get_node(0).read(file, block * kBlockBytes, kBlockBytes));
    if (block >= leaves.at(1).file_block && block < leaves.at(2).file_block) {
      ASSERT_EQ(get_error(data), EIO) << block;
    } else {
      ASSERT_TRUE(data.value() == Bytes(kBlockBytes, 'x')) << block;
    }
  }
}

TEST_F(LostWriteTest, FilesWithoutAChecksumAreListedAndMakeTheRootPrivate) {
  stop_cleanly();
  for (const char* path : {"/small-0", "/small-1", "/small-2", "/link"}) {
    StoredFile(disk, superblock, get_address(path))
        .remove_block_checksums(/*has_legacy_checksum=*/true);
    // As after a write by the first release.
    edit_page<InodePage>(get_address(path), [](InodePage& inode) { ++inode.data_change_count; });
  }
  tree.at("").mode = S_IFDIR | 0700;
  EXPECT_EQ(repair_after_lost_writes(), tree);
  for (const std::string_view path : {"/small-0", "/small-1", "/small-2", "/link"}) {
    EXPECT_THAT(changes, HasSubstr(fmt::format("{:?}: unverified", path)));
  }
}

}  // namespace
}  // namespace tandemfs
