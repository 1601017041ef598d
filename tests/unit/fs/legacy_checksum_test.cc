// The files of a volume of format 2, and its upgrade.

#include <algorithm>

#include "checksum_fixture.h"

namespace tandemfs {
namespace {

using testing::IsEmpty;

class LegacyChecksumTest : public ChecksumTest {
 protected:
  LegacyChecksumTest()
      : ChecksumTest({.node_count = 2,
                      .format = {.journal_bytes = 256 * kKibibyte, .chunk_bytes = kMebibyte}}) {}

  // Leaves a volume of format 2, and no process.
  void SetUp() override {
    ChecksumTest::SetUp();
    small_file = create_file(0, root, "small", small_content);
    large_file = create_file(0, root, "large", large_content);
    unverified_file = create_file(0, root, "unverified", small_content);
    wait_for_checkpoint();
    lose_power();
    get_stored_file(small_file).remove_block_checksums(/*has_legacy_checksum=*/true);
    get_stored_file(large_file).remove_block_checksums(/*has_legacy_checksum=*/true);
    get_stored_file(unverified_file).remove_block_checksums(/*has_legacy_checksum=*/false);
    Superblock superblock = read_superblock();
    superblock.format_version = 2;
    cluster.get_disk().write_immediately(0, encode_superblock(superblock));
  }

  void lose_power() {
    expect_faults();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host, KillMode::kHost);
    }
    cluster.get_disk().lose_power();
  }

  Superblock read_superblock() {
    return decode_superblock(cluster.get_disk().read_immediately(0, kSectorBytes), kMaxVolumeBytes)
        .value();
  }

  void overwrite(InodeId file, std::string& content, uint64_t offset, uint64_t length) {
    const std::string data = generate_content(offset, length);
    ASSERT_TRUE(write(1, file, offset, data));
    content.replace(offset, length, data);
  }

  std::string small_content = generate_content(1, 3 * kBlockBytes - 100);
  std::string large_content = generate_content(2, 2 * kMebibyte - 100);
  InodeId small_file;
  InodeId large_file;
  InodeId unverified_file;
};

TEST_F(LegacyChecksumTest, SmallFileIsVerifiedAsAWholeWithOneRead) {
  mount_all_nodes();
  // Each is a node's first read of the file. A periodic read of another process can fall into one.
  std::vector<uint64_t> read_counts;
  for (const uint32_t node : {0, 1}) {
    get_attributes(node, small_file);
    wait_for_checkpoint();
    const uint64_t initial_count = cluster.get_disk().get_statistics().read_count;
    EXPECT_EQ(read(node, small_file, 5000, 10), small_content.substr(5000, 10));
    read_counts.push_back(cluster.get_disk().get_statistics().read_count - initial_count);
  }
  EXPECT_EQ(std::ranges::min(read_counts), 1);
  for (uint64_t offset = 0; offset < small_content.size(); offset += 1000) {
    EXPECT_EQ(read(1, small_file, offset, 1000), small_content.substr(offset, 1000));
  }
  ASSERT_TRUE(damage_block(small_file, 2));
  EXPECT_EQ(try_read(0, small_file, 0, 1), EIO);
}

TEST_F(LegacyChecksumTest, ChangedSmallFileHasBlockChecksums) {
  mount_all_nodes();
  ASSERT_TRUE(set_attributes(0, small_file, {.size = 5000}));
  ASSERT_TRUE(damage_block(small_file, 0));
  EXPECT_EQ(try_read(1, small_file, 0, 1), EIO);
  EXPECT_EQ(read(1, small_file, kBlockBytes), small_content.substr(0, 5000).substr(kBlockBytes));
}

TEST_F(LegacyChecksumTest, ChangeOfADamagedSmallFileValidatesOnlyTheNewBlocks) {
  mount_all_nodes();
  ASSERT_TRUE(damage_block(small_file, 1));
  EXPECT_EQ(get_error(write(0, small_file, 5000, "x")), EIO);
  overwrite(small_file, small_content, 0, kBlockBytes);
  EXPECT_EQ(read(0, small_file, 0, 10), small_content.substr(0, 10));
  EXPECT_EQ(try_read(0, small_file, kBlockBytes, 10), EIO);
  overwrite(small_file, small_content, 0, small_content.size());
  EXPECT_EQ(read(0, small_file), small_content);
}

TEST_F(LegacyChecksumTest, AppendsAndPartialWritesKeepTheChecksumOfALargeFile) {
  mount_all_nodes();
  overwrite(large_file, large_content, 4000, 200);
  overwrite(large_file, large_content, large_content.size(), 10'000);
  EXPECT_TRUE(read(0, large_file) == large_content);
  EXPECT_THAT(verify_data().damaged_files, IsEmpty());
  EXPECT_EQ(verify_data().unverified_file_count, 1);

  ASSERT_TRUE(damage_block(large_file, 5));
  overwrite(large_file, large_content, 5 * kBlockBytes + 100, 10);
  EXPECT_TRUE(verify_data().damaged_files.contains(large_file.number * kSectorBytes));
}

TEST_F(LegacyChecksumTest, OnlyWhollyOverwrittenBlocksOfALargeFileGetChecksums) {
  mount_all_nodes();
  // The journal holds the first write, and the second replaces its blocks.
  for (const uint64_t block_count : {3, 50}) {
    const uint64_t first_block = 2 * block_count;
    overwrite(large_file, large_content, first_block * kBlockBytes + 100,
              block_count * kBlockBytes);
    EXPECT_TRUE(read(0, large_file, 90 * kBlockBytes) == large_content.substr(90 * kBlockBytes));
    for (const uint64_t index : {uint64_t{0}, uint64_t{1}, block_count - 1, block_count}) {
      ASSERT_TRUE(damage_block(large_file, first_block + index));
      EXPECT_EQ(try_read(0, large_file, (first_block + index) * kBlockBytes, 1),
                index % block_count == 0 ? 0 : EIO);
    }
  }
  EXPECT_EQ(verify_data().unverified_file_count, 2);
}

TEST_F(LegacyChecksumTest, EachCrashImageOfAnUpgradeAndOfTheFirstChangesIsIntact) {
  SimulatedDisk& disk = cluster.get_disk();
  std::vector<std::unique_ptr<SimulatedDisk>> images;
  disk.set_write_observer([&](uint64_t) {
    for (const auto mode : {PowerLossMode::kRandom, PowerLossMode::kDropAll}) {
      images.push_back(disk.create_crash_image(mode));
    }
  });
  mount_all_nodes();
  overwrite(small_file, small_content, 100, 5000);
  overwrite(large_file, large_content, 100, 10);
  overwrite(large_file, large_content, large_content.size(), 200'000);
  wait_for_checkpoint();
  disk.set_write_observer(nullptr);
  EXPECT_GT(images.size(), 20);
  for (const auto& image : images) {
    const DataReport report = verify_image(*image);
    EXPECT_THAT(report.damaged_files, IsEmpty());
    EXPECT_EQ(report.unverified_file_count, 1);
  }
}

TEST_F(LegacyChecksumTest, InterruptedUpgradeIsRepeated) {
  uint64_t request_count = 0;
  while (read_superblock().format_version != kFormatVersion) {
    bool is_interrupted = false;
    cluster.get_disk().schedule_after_requests(++request_count, [&] {
      lose_power();
      is_interrupted = true;
    });
    cluster.start_all_processes();
    ASSERT_TRUE(simulator.run_until([&] { return is_interrupted; }));
    EXPECT_THAT(verify_data().damaged_files, IsEmpty());
  }
  EXPECT_GT(request_count, 1);
  mount_all_nodes();
  EXPECT_EQ(read(0, small_file), small_content);
  EXPECT_EQ(read(0, unverified_file), small_content);
  EXPECT_TRUE(read(1, large_file) == large_content);
}

}  // namespace
}  // namespace tandemfs
