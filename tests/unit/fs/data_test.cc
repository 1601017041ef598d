#include "file_system_fixture.h"
#include "format/inode_pages.h"
#include "simulation/checker/file_content.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using DataTest = FileSystemTest;

std::string generate_content(uint32_t seed, uint64_t length) {
  return std::string(as_string_view(generate_data(seed, length)));
}

TEST_F(DataTest, NodesOverwriteAndAppendInTurn) {
  const InodeId file = create_file(0, root, "file", "abcdef");
  ASSERT_TRUE(lookup(1, root, "file"));
  EXPECT_TRUE(write(1, file, 2, "XY"));
  EXPECT_EQ(write(0, file, std::nullopt, "g").value().end_offset, 7U);
  EXPECT_EQ(write(1, file, std::nullopt, "h").value().end_offset, 8U);
  EXPECT_EQ(read(0, file), "abXYefgh");
  EXPECT_EQ(read(1, file, 6, 10), "gh");
  EXPECT_EQ(read(1, file, 100, 10), "");
}

TEST_F(DataTest, WriteLongerThanJournalIsComplete) {
  const std::string content = generate_content(1, 3 * kMebibyte + 17);
  create_file(0, root, "file", content);
  EXPECT_TRUE(read_path(1, root, "file") == content);
}

TEST_F(DataTest, HoleReadsAsZerosAndUsesNoSpace) {
  constexpr uint64_t kOffset = uint64_t{1} << 50;
  const InodeId file = create_file(0, root, "file");
  ASSERT_TRUE(write(0, file, kOffset, "x"));
  EXPECT_EQ(read(0, file, kOffset - 2, 10), std::string("\0\0x", 3));
  EXPECT_EQ(get_attributes(0, file).allocated_bytes, kBlockBytes);
  EXPECT_EQ(get_error(write(0, file, kMaxFileBytes, "x")), EFBIG);
}

TEST_F(DataTest, TruncatedBytesDoNotReappear) {
  const InodeId file = create_file(0, root, "file", std::string(10'000, 'x'));
  ASSERT_TRUE(set_attributes(0, file, {.size = 3}));
  ASSERT_TRUE(set_attributes(0, file, {.size = 10'000}));
  EXPECT_EQ(read_path(1, root, "file"), "xxx" + std::string(9'997, '\0'));
}

TEST_F(DataTest, DeepExtentTreeGrowsAndShrinks) {
  constexpr uint64_t kExtentCount = 3000;
  constexpr uint64_t kStrideBytes = 2 * kBlockBytes;
  const InodeId file = create_file(0, root, "file");
  for (uint64_t step = 0; step < kExtentCount; ++step) {
    const uint64_t index = step * 7 % kExtentCount;
    ASSERT_TRUE(write(0, file, index * kStrideBytes, generate_content(index, 8)));
  }
  ASSERT_TRUE(lookup(1, root, "file"));
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    ASSERT_EQ(read(1, file, index * kStrideBytes, 8), generate_content(index, 8)) << index;
  }
  ASSERT_TRUE(set_attributes(1, file, {.size = 8}));
  EXPECT_EQ(read(0, file), generate_content(0, 8));
  EXPECT_LE(get_attributes(0, file).allocated_bytes, (1 + kMaxExtentDepth) * kBlockBytes);
}

TEST_F(DataTest, UnlinkedFileIsFreedAfterLastReference) {
  const InodeId file = create_file(0, root, "file", "content");
  ASSERT_TRUE(unlink(1, root, "file"));
  simulator.run_for(10s);
  EXPECT_TRUE(write(0, file, std::nullopt, "!"));
  EXPECT_EQ(read(0, file), "content!");
  EXPECT_EQ(check_crash_image().orphan_count, 1U);
  drop_reference(0, file);
  simulator.run_for(10s);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
  EXPECT_EQ(get_error(run(0, get_node(0).get_attributes(file))), ESTALE);
}

TEST_F(DataTest, UnlinkFailsOnlyWhileOrphanTableIsFullOfOpenFiles) {
  std::vector<InodeId> open_files;
  Status status;
  while (status) {
    open_files.push_back(create_file(0, root, "file"));
    status = unlink(0, root, "file");
  }
  EXPECT_EQ(get_error(status), ENOSPC);
  EXPECT_EQ(check_crash_image().orphan_count, open_files.size() - 1);
  drop_reference(0, open_files.front());
  EXPECT_TRUE(unlink(0, root, "file"));
}

class FullVolumeTest : public FileSystemTest {
 protected:
  static constexpr uint64_t kDataBytes = 16 * kMebibyte;
  static constexpr uint64_t kFileBytes = 64 * kKibibyte;

  FullVolumeTest() : FileSystemTest({.node_count = 2, .disk_bytes = kDataBytes + 2 * kMebibyte}) {}

  // Returns the number of files of `file_bytes` that fit, and removes them again.
  uint64_t fill_and_clear(uint32_t node, uint64_t file_bytes) {
    const std::string content(file_bytes, 'x');
    uint64_t file_count = 0;
    int error = 0;
    while (error == 0) {
      const auto file = create(node, root, std::to_string(file_count));
      error = get_error(file);
      if (file) {
        ++file_count;
        error = get_error(write(node, file->id, 0, content));
        drop_reference(node, file->id);
      }
    }
    EXPECT_EQ(error, ENOSPC);
    EXPECT_LT(get_statistics(node).free_bytes, kDataBytes / 10);
    for (uint64_t index = 0; index < file_count; ++index) {
      EXPECT_TRUE(unlink(node, root, std::to_string(index)));
    }
    return file_count;
  }
};

TEST_F(FullVolumeTest, OtherNodeCanUseAllSpaceAfterDeletes) {
  EXPECT_GT(fill_and_clear(0, kFileBytes) * kFileBytes, kDataBytes * 8 / 10);
  EXPECT_GT(fill_and_clear(1, kFileBytes) * kFileBytes, kDataBytes * 8 / 10);
}

TEST_F(FullVolumeTest, SpaceOfInodesCanHoldDataLater) {
  EXPECT_GT(fill_and_clear(0, 0) * kSectorBytes, kDataBytes * 7 / 10);
  EXPECT_GT(fill_and_clear(1, kFileBytes) * kFileBytes, kDataBytes * 8 / 10);
}

}  // namespace
}  // namespace tandemfs
