// Pages that arrive from a lock server damaged, with another address or in a stale version.

#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "fs/resource.h"
#include "lock_peer.h"

namespace tandemfs {
namespace {

enum class Defect : uint8_t { kDamaged, kTruncated, kMisaddressed, kStale };

class InvalidValueTest : public FileSystemTest, public testing::WithParamInterface<Defect> {
 protected:
  InvalidValueTest() : FileSystemTest({.node_count = 3}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    peer_ = std::make_unique<LockPeer>(cluster, 2);
    initial_invalid_count_ = get_counter("lock.client.invalid_values");
  }

  // The server drops the value after the first node's report, so the second node never gets it.
  void TearDown() override {
    EXPECT_EQ(get_counter("lock.client.invalid_values"), initial_invalid_count_ + 1);
    FileSystemTest::TearDown();
  }

  Bytes read_value(ResourceId resource) {
    Bytes value;
    peer_->use_lock(resource, LockMode::kExclusive, [&](const LockGuard& guard) {
      ASSERT_TRUE(guard.get_cache().value);
      append_bytes(value, *guard.get_cache().value);
    });
    return value;
  }

  // Gives the server the outdated content `image`, with no other defect than the test's parameter.
  void store_invalid_value(ResourceId resource, Bytes image) {
    const PageHeader current = get_page_header(read_value(resource));
    if (GetParam() != Defect::kStale) {
      seal_page(image, current.address + (GetParam() == Defect::kMisaddressed ? kBlockBytes : 0),
                current.version, cluster.get_superblock().volume_id);
    }
    if (GetParam() == Defect::kDamaged) {
      image.front() ^= 1;
    } else if (GetParam() == Defect::kTruncated) {
      image.resize(sizeof(PageHeader) / 2);
    }
    peer_->use_lock(resource, LockMode::kExclusive,
                    [&](const LockGuard& guard) { guard.get_cache().value = share_bytes(image); });
  }

 private:
  std::unique_ptr<LockPeer> peer_;
  uint64_t initial_invalid_count_ = 0;
};

TEST_P(InvalidValueTest, GrantedInodeIsReadFromTheDisk) {
  const InodeId file = create_file(0, root, "file", "old");
  const Bytes old_image = read_value(get_inode_resource(file));
  ASSERT_TRUE(write(0, file, 0, "new content"));
  store_invalid_value(get_inode_resource(file), old_image);
  EXPECT_EQ(read(0, file), "new content");
  EXPECT_EQ(read(1, file), "new content");
}

TEST_P(InvalidValueTest, SnapshotOfABucketIsReadFromTheDisk) {
  const InodeId directory = create_directory(0, root, "directory");
  size_t entry_count = 0;
  while (!get_attributes(0, directory).is_large_directory) {
    ASSERT_TRUE(create(0, directory, fmt::format("{:0255}", entry_count++)));
  }
  const auto inode = InodePage::decode(read_value(get_inode_resource(directory)));
  ResourceId resource =
      make_resource(ResourceClass::kRoot, inode.value_or(InodePage()).directory_root_address);
  const auto read_page = [&] {
    return DirectoryPage::decode(read_value(resource)).value_or(DirectoryPage());
  };
  for (const ResourceClass child_class : {ResourceClass::kIndex, ResourceClass::kBucket}) {
    const auto children = decode_children(read_page()).value_or(std::vector<DirectoryChild>());
    resource = make_resource(child_class, children.at(0).address);
  }
  const Bytes old_image = read_value(resource);
  const DirectoryPage bucket = read_page();
  const auto entries = decode_entries(bucket).value_or(std::vector<DirectoryEntry>());
  ASSERT_GT(entries.size(), 1);
  ASSERT_TRUE(unlink(0, directory, entries.front().name));
  store_invalid_value(resource, old_image);
  const uint64_t snapshot_count = get_counter("lock.client.snapshot_reads");
  EXPECT_EQ(list(0, directory).size(), 2 + entry_count - 1);
  EXPECT_GT(get_counter("lock.client.snapshot_reads"), snapshot_count);
  EXPECT_EQ(list(1, directory).size(), 2 + entry_count - 1);
}

INSTANTIATE_TEST_SUITE_P(Defects, InvalidValueTest,
                         testing::Values(Defect::kDamaged, Defect::kTruncated,
                                         Defect::kMisaddressed, Defect::kStale));

}  // namespace
}  // namespace tandemfs
