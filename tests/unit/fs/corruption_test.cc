// Pages whose checksum is valid and whose content is not. Each must give EIO and change nothing.

#include <fcntl.h>

#include "file_system_fixture.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "format/space_pages.h"

namespace tandemfs {
namespace {

class CorruptionTest : public FileSystemTest {
 protected:
  // Restoring the edited pages must leave a consistent volume.
  void TearDown() override {
    stop_cluster();
    for (const auto& [address, page] : original_pages_) {
      cluster.get_disk().write_immediately(address, page);
    }
    FileSystemTest::TearDown();
  }

  void stop_cluster() {
    cluster.request_unmount(0);
    cluster.request_unmount(1);
    ASSERT_TRUE(simulator.run_until([this] { return !cluster.has_node_processes(); }));
    expect_faults();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host, KillMode::kHost);
    }
  }

  template <typename PageT>
  PageT read_page(uint64_t address) {
    const Bytes page = cluster.get_disk().read_immediately(address, get_page_bytes(PageT::kType));
    return PageT::decode(extract_image(page, address, cluster.get_superblock().volume_id).value())
        .value();
  }

  // Requires a stopped cluster.
  template <typename PageT>
  void edit_page(uint64_t address, const std::function<void(PageT&)>& edit) {
    const Bytes original =
        cluster.get_disk().read_immediately(address, get_page_bytes(PageT::kType));
    original_pages_.emplace(address, original);
    auto page = read_page<PageT>(address);
    edit(page);
    Bytes image = page.encode();
    seal_page(image, address, get_page_header(original).version,
              cluster.get_superblock().volume_id);
    cluster.get_disk().write_immediately(address, pad_image(image));
  }

  InodeId create_corrupt_file(const std::function<void(InodePage&)>& edit) {
    const InodeId file = create_file(0, root, "file", "content");
    stop_cluster();
    edit_page(file.number * kSectorBytes, edit);
    mount_all_nodes();
    return file;
  }

  InodeId create_corrupt_directory(const std::function<void(DirectoryPage&)>& edit) {
    const InodeId directory = create_directory(0, root, "directory");
    stop_cluster();
    edit_page(read_page<InodePage>(directory.number * kSectorBytes).directory_root_address, edit);
    mount_all_nodes();
    return directory;
  }

  std::map<uint64_t, Bytes> original_pages_;
};

TEST_F(CorruptionTest, ExtentOutsideTheChunksIsNotWritten) {
  const InodeId file = create_corrupt_file([this](InodePage& inode) {
    inode.items[0].address = cluster.get_superblock().get_journal_header_address(1);
  });
  EXPECT_EQ(get_error(write(0, file, 0, "data")), EIO);
}

TEST_F(CorruptionTest, ExtentLongerThanItsChunkIsNotFreed) {
  const InodeId file = create_corrupt_file(
      [](InodePage& inode) { inode.items[0] = {0, inode.items[0].address, UINT32_MAX}; });
  EXPECT_EQ(get_error(set_attributes(0, file, {.size = 0})), EIO);
}

TEST_F(CorruptionTest, ExtentIndexWithoutEntriesIsNotFollowed) {
  const InodeId file = create_corrupt_file([](InodePage& inode) {
    inode.items.clear();
    inode.extent_depth = 1;
  });
  EXPECT_EQ(get_error(write(0, file, 0, "data")), EIO);
}

TEST_F(CorruptionTest, SizeAboveTheLimitIsNotRead) {
  const InodeId file = create_corrupt_file([](InodePage& inode) { inode.size = UINT64_MAX; });
  EXPECT_EQ(get_error(run(0, get_node(0).read(file, UINT64_MAX - 10, 10))), EIO);
}

TEST_F(CorruptionTest, RootPageMustCoverAllHashes) {
  const InodeId directory = create_corrupt_directory([](DirectoryPage& page) {
    page.has_children = 1;
    page.first_hash = kMaxNameHash;
    page.items = encode_children(std::array{DirectoryChild{.first_hash = kMaxNameHash}});
  });
  EXPECT_EQ(get_error(lookup(0, directory, "name")), EIO);
}

TEST_F(CorruptionTest, HashRangeAboveTheLimitIsNotListed) {
  const InodeId directory =
      create_corrupt_directory([](DirectoryPage& page) { page.last_hash = UINT64_MAX; });
  const Scheduler::Activation activation(get_process(0));
  const auto listing = get_node(0).open_listing(directory);
  EXPECT_EQ(get_error(run(0, listing->read_entries(0, 10))), EIO);
}

TEST_F(CorruptionTest, FullBucketWhoseRangeDiffersFromItsIndexIsNotSplit) {
  const InodeId directory = create_directory(0, root, "directory");
  const auto create_entry = [&](size_t index) {
    return create(0, directory, fmt::format("{:0250}", index));
  };
  size_t index = 0;
  while (index < 20) {
    ASSERT_TRUE(create_entry(index++));
  }
  stop_cluster();
  const auto root_page = read_page<DirectoryPage>(
      read_page<InodePage>(directory.number * kSectorBytes).directory_root_address);
  edit_page<DirectoryPage>(decode_children(root_page).value().front().address,
                           [](DirectoryPage& page) { ++page.last_hash; });
  mount_all_nodes();
  int error = 0;
  while (error == 0 && index < 200) {
    error = get_error(create_entry(index++));
  }
  EXPECT_EQ(error, EIO);
  // TearDown would restore the bucket without its new entries.
  stop_cluster();
  edit_page<DirectoryPage>(decode_children(root_page).value().front().address,
                           [](DirectoryPage& page) { --page.last_hash; });
  original_pages_.clear();
  mount_all_nodes();
}

TEST_F(CorruptionTest, AllocationFailsIfEveryRegionIsCorrupt) {
  const InodeId file = create_file(0, root, "file");
  stop_cluster();
  const Superblock& superblock = cluster.get_superblock();
  ASSERT_GT(superblock.get_region_count(), 1U);
  for (uint64_t region = 0; region < superblock.get_region_count(); ++region) {
    edit_page<RegionPage>(superblock.get_region_address(region), [](RegionPage& page) {
      std::ranges::fill(page.items, ChunkSummary{ChunkKind::kData, 60});
    });
  }
  mount_all_nodes();
  EXPECT_EQ(get_error(write(0, file, 0, "data")), EIO);
}

TEST_F(CorruptionTest, AllocationUsesFragmentsIfTheOnlyEmptyChunkIsCorrupt) {
  const InodeId file = create_file(0, root, "file");
  const InodeId filler = create_file(0, root, "filler");
  const auto allocate_range = [&](int mode, uint64_t offset, uint64_t length) {
    return run(
        0, get_node(0).allocate_range(caller, filler, mode | FALLOC_FL_KEEP_SIZE, offset, length));
  };
  const Superblock& superblock = cluster.get_superblock();
  ASSERT_EQ(get_error(allocate_range(0, 0, superblock.get_volume_bytes())), ENOSPC);
  for (uint64_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(allocate_range(FALLOC_FL_PUNCH_HOLE, index * superblock.chunk_bytes, kBlockBytes));
  }
  stop_cluster();
  const auto is_full = [&](uint64_t region) {
    return std::ranges::all_of(read_page<RegionPage>(superblock.get_region_address(region)).items,
                               [](ChunkSummary summary) { return summary.free_block_count == 0; });
  };
  uint64_t region = superblock.get_region_count() - 1;
  while (!is_full(region)) {
    --region;
  }
  edit_page<RegionPage>(superblock.get_region_address(region),
                        [](RegionPage& page) { page.items.back() = {ChunkKind::kData, 60}; });
  mount_all_nodes();
  ASSERT_TRUE(write(0, file, 0, "data"));
  EXPECT_EQ(read(1, file), "data");
}

TEST_F(CorruptionTest, AllocationPassesOverACorruptChunkInEveryRegion) {
  const InodeId file = create_file(0, root, "file");
  stop_cluster();
  const Superblock& superblock = cluster.get_superblock();
  for (uint64_t region = 0; region < superblock.get_region_count(); ++region) {
    // The header of the last chunk has never been written.
    edit_page<RegionPage>(superblock.get_region_address(region),
                          [](RegionPage& page) { page.items.back() = {ChunkKind::kData, 60}; });
  }
  mount_all_nodes();
  ASSERT_TRUE(write(0, file, 0, "data"));
  EXPECT_EQ(read(1, file), "data");
  ASSERT_TRUE(set_attributes(0, file, {.size = 0}));  // The original region pages return.
}

}  // namespace
}  // namespace tandemfs
