// The storage loses a write, so that one page keeps an earlier version with a valid checksum.

#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

// The parameter is has_mixed_chunks.
class StalePageTest : public RepairTest, public testing::WithParamInterface<bool> {
 protected:
  StalePageTest() { has_mixed_chunks = GetParam(); }

  void SetUp() override {
    RepairTest::SetUp();
    const InodeId directory = create_directory(0, root, "mail");
    create_file(0, directory, "removed");
    create_file(0, directory, "renamed");
    stop_cleanly();
    earlier_volume = disk.read_immediately(0, kVolumeBytes);

    mount_all_nodes();
    ASSERT_TRUE(lookup(0, root, "mail"));
    ASSERT_TRUE(link(0, lookup(0, directory, "renamed").value().id, directory, "new name"));
    ASSERT_TRUE(unlink(0, directory, "renamed") && unlink(0, directory, "removed"));
    for (int index = 0; index < 500; ++index) {
      create_file(0, directory, fmt::format("message-{}", index), std::to_string(index));
    }
    const InodeId extended = lookup(0, root, "small-0").value().id;
    for (uint64_t index = 0; index < 200; ++index) {
      ASSERT_TRUE(write(0, extended, 2 * index * kBlockBytes, std::string(kBlockBytes, 'x')));
    }
    ASSERT_TRUE(run(0, get_node(0).set_xattr(caller, lookup(0, root, "small-1").value().id,
                                             "user.label", std::string(5000, 'v'), 0)));
    stop_cleanly();
    current_volume = disk.read_immediately(0, kVolumeBytes);
    expected_tree = tree;
  }

  // Returns the number of `candidates` that had an earlier version.
  size_t expect_no_loss_by_any_stale_page(const std::vector<StoredPage>& candidates) {
    const auto get_content = [](const Bytes& volume, const StoredPage& page) {
      return ByteSpan(volume).subspan(page.address, get_page_bytes(page.type));
    };
    size_t stale_count = 0;
    for (const StoredPage& page : candidates) {
      const ByteSpan earlier = get_content(earlier_volume, page);
      if (!extract_image(earlier, page.address, superblock.volume_id) ||
          std::ranges::equal(earlier, get_content(current_volume, page))) {
        continue;
      }
      ++stale_count;
      disk.write_immediately(0, current_volume);
      disk.write_immediately(page.address, earlier);
      run_repair();
      cluster.restore_volume();
      mount_all_nodes();
      stop_cleanly();
      EXPECT_TRUE(tree == expected_tree)
          << fmt::format("page {:#x}: {:.600}", page.address, changes);
    }
    return stale_count;
  }

  Bytes earlier_volume;
  Bytes current_volume;
  Tree expected_tree;
};

INSTANTIATE_TEST_SUITE_P(Chunks, StalePageTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Mixed" : "Uniform"; });

TEST_P(StalePageTest, ChunkHeaderOrRegionPageLosesNothing) {
  std::set<uint64_t> chunks;
  for (int index = 0; index < 500; index += 60) {
    chunks.insert(superblock.get_chunk_index(get_address(fmt::format("/mail/message-{}", index))));
  }
  for (const StoredPage& page : find_pages("/mail", PageType::kDirectory)) {
    chunks.insert(superblock.get_chunk_index(page.address));
  }
  std::vector<StoredPage> candidates = pages;
  std::erase_if(candidates, [](const StoredPage& page) { return page.type != PageType::kRegion; });
  for (const uint64_t chunk : chunks) {
    candidates.push_back({superblock.get_chunk_address(chunk), PageType::kChunkHeader});
  }
  EXPECT_GT(expect_no_loss_by_any_stale_page(candidates), 0);
}

TEST_P(StalePageTest, DirectoryRootFromBeforeItsSplitLosesNothing) {
  const uint64_t address = edit_page<InodePage>(get_address("/mail")).directory_root_address;
  EXPECT_EQ(expect_no_loss_by_any_stale_page({{address, PageType::kDirectory}}), 1);
}

TEST_P(StalePageTest, InodeFromBeforeItsExtentNodesLosesNothing) {
  EXPECT_EQ(expect_no_loss_by_any_stale_page(find_pages("/small-0", PageType::kInode)), 1);
}

TEST_P(StalePageTest, InodeFromBeforeItsXattrPagesLosesNothing) {
  EXPECT_EQ(expect_no_loss_by_any_stale_page(find_pages("/small-1", PageType::kInode)), 1);
}

TEST_P(StalePageTest, DeletedFileInPlaceOfADirectoryLosesNoName) {
  const uint64_t address = get_address("/mail");
  Bytes image = InodePage{{.generation = 1, .mode = S_IFREG | 0600, .link_count = 1}}.encode();
  const uint64_t version = get_page_header(disk.read_immediately(address, kSectorBytes)).version;
  seal_page(image, address, version - 1, superblock.volume_id);
  disk.write_immediately(address, pad_image(image));
  expected_tree["/mail"] = {address, S_IFDIR | 0700};
  EXPECT_TRUE(repair_and_read_tree() == expected_tree) << changes.substr(0, 600);
}

TEST_P(StalePageTest, DeletedNameDoesNotExposeTheFileThatReusedItsInode) {
  add_entry("/empty", "deleted", "/mail/message-1");
  EXPECT_TRUE(repair_and_read_tree() == expected_tree) << changes;
  EXPECT_THAT(changes, testing::HasSubstr("\"/empty/deleted\": removed"));
}

TEST_P(StalePageTest, DeletedNameDoesNotExposeTheOrphanThatReusedItsInode) {
  add_entry("/empty", "deleted", "/small-2");
  remove_entry("", "small-2");
  edit_page<InodePage>(get_address("/small-2"), [](InodePage& inode) { inode.link_count = 0; });
  expected_tree.erase("/small-2");
  EXPECT_TRUE(repair_and_read_tree() == expected_tree) << changes;
  EXPECT_THAT(changes, testing::HasSubstr("\"/empty/deleted\": removed"));
}

TEST_P(StalePageTest, DeletedNameIsAlsoRemovedBesideOneWhoseInodeIsAbsent) {
  add_entry("/empty", "deleted", "/mail/message-1");
  add_entry("/empty", "dangling", "/mail/message-2");
  zero_page({get_address("/mail/message-2"), PageType::kInode});
  expected_tree.erase("/mail/message-2");
  EXPECT_TRUE(repair_and_read_tree() == expected_tree) << changes;
  EXPECT_THAT(changes, testing::HasSubstr("\"/empty/deleted\": removed"));
}

}  // namespace
}  // namespace tandemfs
