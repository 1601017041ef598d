// The merges that follow a listing of an empty directory which contention has split.

#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "fs/resource.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class DirectoryMergeTest : public FileSystemTest {
 protected:
  static constexpr uint32_t kNodeCount = 16;

  DirectoryMergeTest()
      : FileSystemTest({.node_count = kNodeCount, .disk_bytes = 4 * kGibibyte, .format = {}}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    directory_ = create_directory(0, root, "directory");
    create_and_unlink_on_all_nodes(20);
    simulator.run_for(15s);
    bucket_count = list_bucket_widths().size();
    ASSERT_GE(bucket_count, 128);
    initial_merge_count_ = get_counter("fs.directory_merges");
    ASSERT_EQ(list(0, directory_).size(), 2);
  }

  // Node 0 merges, and does not write.
  void create_and_unlink_on_all_nodes(size_t count) {
    uint32_t running_count = kNodeCount - 1;
    const auto run_node = [&](uint32_t node) -> Task<> {
      FileSystem& file_system = get_node(node);
      for (size_t index = 0; index < count; ++index) {
        const std::string name = std::to_string(next_name_++);
        const auto created =
            co_await file_system.create(caller, directory_, name, {.mode = S_IFREG | 0644});
        file_system.drop_references(created.value().id, 1);
        EXPECT_TRUE(co_await file_system.sync(directory_));
        EXPECT_TRUE(co_await file_system.unlink(caller, directory_, name));
      }
      --running_count;
    };
    for (uint32_t node = 1; node < kNodeCount; ++node) {
      cluster.spawn_client(node, run_node(node));
    }
    ASSERT_TRUE(simulator.run_until([&] { return running_count == 0; }));
  }

  uint64_t get_merge_count() const {
    return get_counter("fs.directory_merges") - initial_merge_count_;
  }

  // Reads the disk, after all nodes have written their pages home.
  std::vector<uint64_t> list_bucket_widths() {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.request_unmount(node);
    }
    EXPECT_TRUE(simulator.run_until([&] { return !cluster.has_node_processes(); }));
    std::vector<uint64_t> widths;
    std::vector<uint64_t> addresses = {
        read_page<InodePage>(get_inode_address(directory_)).directory_root_address};
    while (!addresses.empty()) {
      const auto page = read_page<DirectoryPage>(addresses.back());
      addresses.pop_back();
      if (page.has_children == 0) {
        widths.push_back(page.last_hash - page.first_hash + 1);
        continue;
      }
      const std::vector<DirectoryChild> children = decode_children(page).value();
      for (const DirectoryChild& child : children) {
        addresses.push_back(child.address);
      }
    }
    mount_all_nodes();
    return widths;
  }

  size_t bucket_count = 0;

 private:
  template <typename PageT>
  PageT read_page(uint64_t address) {
    const Bytes page = cluster.get_disk().read_immediately(address, get_page_bytes(PageT::kType));
    return PageT::decode(extract_image(page, address, cluster.get_superblock().volume_id).value())
        .value();
  }

  InodeId directory_;
  uint64_t next_name_ = 0;
  uint64_t initial_merge_count_ = 0;
};

// Returning writers would all queue at a bucket with much of the hash range.
TEST_F(DirectoryMergeTest, HalfMergedDirectoryHasNoWideBucket) {
  ASSERT_TRUE(simulator.run_until([&] { return get_merge_count() >= bucket_count / 2; }));
  const std::vector<uint64_t> widths = list_bucket_widths();
  ASSERT_GT(widths.size(), bucket_count / 3);
  EXPECT_LT(std::ranges::max(widths), kMaxNameHash / 5);
}

TEST_F(DirectoryMergeTest, MergesEndWhenOtherNodesWrite) {
  ASSERT_TRUE(simulator.run_until([&] { return get_merge_count() >= 8; }));
  create_and_unlink_on_all_nodes(2);
  simulator.run_for(30s);
  EXPECT_LT(get_merge_count(), bucket_count / 8);
}

TEST_F(DirectoryMergeTest, UndisturbedMergesRemoveMostBuckets) {
  simulator.run_for(30s);
  EXPECT_LT(list_bucket_widths().size(), bucket_count / 8);
}

}  // namespace
}  // namespace tandemfs
