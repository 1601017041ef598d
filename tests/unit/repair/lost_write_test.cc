// After a loss of durable writes, no user can read another's data.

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

TEST_F(LostWriteTest, FilesWithoutAChecksumAreListedAndMakeTheRootPrivate) {
  const auto find_file = [&](const char* name) { return lookup(0, root, name).value().id; };
  ASSERT_TRUE(write(0, find_file("small-0"), 0, std::string(kBlockBytes, 'x')));
  ASSERT_TRUE(set_attributes(0, find_file("small-1"), {.size = 100}));
  ASSERT_TRUE(
      run(0, get_node(0).allocate_range(caller, find_file("small-2"),
                                        FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 10, 10)));
  stop_cleanly();
  // As after a write by an earlier release.
  edit_page<InodePage>(get_address("/link"), [](InodePage& inode) { ++inode.data_change_count; });
  tree.at("").mode = S_IFDIR | 0700;
  EXPECT_EQ(repair_after_lost_writes(), tree);
  for (const std::string_view path : {"/small-0", "/small-1", "/small-2", "/link"}) {
    EXPECT_THAT(changes, HasSubstr(fmt::format("{:?}: unverified", path)));
  }
}

}  // namespace
}  // namespace tandemfs
