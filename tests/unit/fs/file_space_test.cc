#include <linux/falloc.h>

#include "format/inode_pages.h"
#include "recovery_fixture.h"
#include "simulation/checker/file_content.h"

namespace tandemfs {
namespace {

constexpr int kKeepSize = FALLOC_FL_KEEP_SIZE;
constexpr int kPunchHole = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

class FileSpaceTest : public FaultInjectionTest {
 protected:
  FileSpaceTest() : FaultInjectionTest({.node_count = 2, .disk_bytes = 64 * kMebibyte}) {}

  Status allocate(uint32_t node, InodeId file, int mode, uint64_t offset, uint64_t length) {
    return run(node, get_node(node).allocate_range(caller, file, mode, offset, length));
  }
  Result<uint64_t> seek(uint32_t node, InodeId file, uint64_t offset, SeekTarget target) {
    return run(node, get_node(node).seek(file, offset, target));
  }
};

// A file's content, and which of its blocks hold data.
struct FileModel {
  std::string content;
  std::set<uint64_t> written_blocks;

  void write_range(uint64_t offset, std::string_view data) {
    content.resize(std::max(content.size(), offset + data.size()));
    content.replace(offset, data.size(), data);
    for (uint64_t block = offset / kBlockBytes; block * kBlockBytes < offset + data.size();
         ++block) {
      written_blocks.insert(block);
    }
  }
  void zero_range(uint64_t offset, uint64_t end_offset) {
    std::fill(content.data() + std::min(offset, content.size()),
              content.data() + std::min(end_offset, content.size()), '\0');
    std::erase_if(written_blocks, [&](uint64_t block) {
      return block * kBlockBytes >= offset && (block + 1) * kBlockBytes <= end_offset;
    });
  }
  // Returns 0 for ENXIO, and otherwise one more than the offset.
  uint64_t find_target(uint64_t offset, SeekTarget target) const {
    const uint64_t first_offset = offset;
    while (offset < content.size() &&
           written_blocks.contains(offset / kBlockBytes) != (target == SeekTarget::kData)) {
      offset = round_up(offset + 1, kBlockBytes);
    }
    const bool is_found = (target == SeekTarget::kData ? offset : first_offset) < content.size();
    return is_found ? std::min(offset, content.size()) + 1 : 0;
  }
};

// Small ranges make a tree of several leaves, and the rare long ones empty whole leaves.
TEST_F(FileSpaceTest, RandomOperationsMatchAModelThroughFencesAndPowerLosses) {
  constexpr uint64_t kFileBytes = 12 * kMebibyte;
  const uint64_t split_count = get_counter("fs.extent_node_splits");
  const uint64_t rejoin_count = get_counter("fs.rejoins");
  const InodeId file = create_file(0, root, "file");
  ASSERT_TRUE(lookup(1, root, "file"));
  FileModel model;
  Random random(1);
  for (uint32_t step = 1; step <= 6000; ++step) {
    SCOPED_TRACE(step);
    const uint32_t node = step % 64 < 48 ? 0 : 1;
    const uint64_t alignment = random.draw_chance(0.5) ? 1 : kBlockBytes;
    const uint64_t offset = round_down(random.draw_below(kFileBytes), alignment);
    const uint64_t length = round_up(
        random.draw_between(1, random.draw_chance(0.004) ? 4 * kMebibyte : 10'000), alignment);
    const uint64_t choice = random.draw_below(1000);
    if (choice < 500) {
      const Bytes data = generate_data(step, length);
      ASSERT_EQ(write(node, file, offset, as_string_view(data)).value().byte_count, length);
      model.write_range(offset, as_string_view(data));
    } else if (choice < 502) {
      ASSERT_TRUE(set_attributes(node, file, {.size = offset}));
      model.zero_range(offset, kMaxFileBytes);
      model.content.resize(offset);
    } else {
      const int mode = std::array{0, kKeepSize, kPunchHole, FALLOC_FL_ZERO_RANGE,
                                  FALLOC_FL_ZERO_RANGE | kKeepSize}[choice % 5];
      ASSERT_TRUE(allocate(node, file, mode, offset, length));
      if ((mode & ~kKeepSize) != 0) {
        model.zero_range(offset, offset + length);
      }
      if ((mode & kKeepSize) == 0) {
        model.content.resize(std::max(model.content.size(), offset + length));
      }
    }
    if (step % 300 == 0) {
      ASSERT_TRUE(sync(node, file));
      restart_after_power_loss(PowerLossMode::kRandom);
      ASSERT_TRUE(lookup(0, root, "file") && lookup(1, root, "file"));
      ASSERT_TRUE(read(1, file, 0, 2 * kFileBytes) == model.content);
    } else if (step % 128 == 10) {
      simulator.get_network().reset_connections("node0", "block");
      expect_faults();
    }
    for (const SeekTarget target : {SeekTarget::kData, SeekTarget::kHole}) {
      const uint64_t start = random.draw_below(kFileBytes);
      const Result<uint64_t> found = seek(node, file, start, target);
      ASSERT_EQ(found ? *found + 1 : 0, model.find_target(start, target));
    }
  }
  EXPECT_GT(get_counter("fs.extent_node_splits"), split_count + 10);
  EXPECT_GT(get_counter("fs.rejoins"), rejoin_count);
}

TEST_F(FileSpaceTest, PreallocatedBlocksHideOldDataAndAreWritableOnAFullVolume) {
  constexpr uint64_t kFileBytes = 4 * kMebibyte;
  const std::string content(kMebibyte, 'x');
  const auto fill_volume = [&](const std::string& name) {
    const InodeId filler = create_file(1, root, name);
    while (write(1, filler, std::nullopt, content)) {
    }
    return filler;
  };
  const InodeId file = create_file(0, root, "file");
  drop_reference(1, fill_volume("old"));
  EXPECT_EQ(get_error(allocate(0, file, 0, 0, kFileBytes)), ENOSPC);
  ASSERT_TRUE(unlink(1, root, "old"));
  ASSERT_TRUE(allocate(0, file, 0, 0, kFileBytes));
  EXPECT_TRUE(read(0, file) == std::string(kFileBytes, '\0'));
  fill_volume("new");
  for (uint64_t offset = 0; offset < kFileBytes; offset += content.size()) {
    ASSERT_EQ(write(0, file, offset, content).value().byte_count, content.size());
  }
  EXPECT_TRUE(read_path(1, root, "file") == std::string(kFileBytes, 'x'));
}

TEST_F(FileSpaceTest, ScatteredWritesIntoPreallocatedBlocksSucceedOnAFullVolume) {
  constexpr uint64_t kFileBytes = 16 * kMebibyte;
  const InodeId file = create_file(0, root, "file");
  ASSERT_TRUE(allocate(0, file, 0, 0, kFileBytes));
  ASSERT_EQ(get_error(allocate(0, create_file(0, root, "filler"), 0, 0, kGibibyte)), ENOSPC);
  const InodeId rest = create_file(0, root, "rest");
  while (write(0, rest, std::nullopt, std::string(kBlockBytes, 'r'))) {
  }
  EXPECT_EQ(read_required_features(), kFeatureUnwrittenExtents);
  const uint64_t split_count = get_counter("fs.extent_node_splits");
  std::string content(kFileBytes, '\0');
  for (uint64_t offset = 0; offset < kFileBytes; offset += 2 * kBlockBytes) {
    const std::string data = std::to_string(offset);
    ASSERT_TRUE(write(0, file, offset, data)) << "offset " << offset;
    content.replace(offset, data.size(), data);
  }
  restart_after_power_loss();
  EXPECT_EQ(read_required_features(), kFeatureUnwrittenExtents | kFeaturePackedExtents);
  ASSERT_TRUE(lookup(1, root, "file"));
  EXPECT_TRUE(read(1, file, 0, kFileBytes) == content);
  EXPECT_EQ(seek(1, file, kFileBytes / 2, SeekTarget::kHole).value(), kFileBytes / 2 + kBlockBytes);
  EXPECT_EQ(get_counter("fs.extent_node_splits"), split_count);
}

TEST_F(FileSpaceTest, TruncationAndPunchingFreePreallocatedBlocks) {
  const InodeId file = create_file(0, root, "file", "content");
  ASSERT_TRUE(allocate(0, file, kKeepSize, 0, 20 * kBlockBytes));
  EXPECT_EQ(get_attributes(0, file).size, 7U);
  EXPECT_EQ(get_attributes(0, file).allocated_bytes, 20 * kBlockBytes);
  ASSERT_TRUE(allocate(0, file, kPunchHole, 10 * kBlockBytes, kMaxFileBytes / 2));
  EXPECT_EQ(get_attributes(0, file).allocated_bytes, 10 * kBlockBytes);
  ASSERT_TRUE(set_attributes(0, file, {.size = 7}));
  EXPECT_EQ(get_attributes(0, file).allocated_bytes, kBlockBytes);
  EXPECT_EQ(get_error(allocate(0, file, 0, kMaxFileBytes, 1)), EFBIG);
  EXPECT_EQ(get_error(allocate(0, file, FALLOC_FL_COLLAPSE_RANGE, 0, 1)), EOPNOTSUPP);
  EXPECT_EQ(get_error(allocate(0, root, 0, 0, 1)), EISDIR);
}

// The journal still holds the punched blocks when another file receives them.
TEST_F(FileSpaceTest, ReplayDoesNotWritePunchedBlocksIntoTheirNextFile) {
  const InodeId file = create_file(0, root, "file", std::string(10 * kBlockBytes, 'a'));
  const InodeId other = create_file(0, root, "other");
  const InodeId filler = create_file(0, root, "filler");
  ASSERT_TRUE(write(0, file, 10 * kBlockBytes, std::string(100 * kBlockBytes, 'a')));
  EXPECT_EQ(get_error(allocate(0, filler, 0, 0, kGibibyte)), ENOSPC);
  ASSERT_TRUE(write(0, file, 0, std::string(10 * kBlockBytes, 'b')));
  ASSERT_TRUE(allocate(0, file, kPunchHole, 0, 50 * kBlockBytes));
  const std::string content(50 * kBlockBytes, 'c');
  ASSERT_EQ(write(0, other, 0, content).value().byte_count, content.size());
  ASSERT_TRUE(sync(0, other));
  restart_after_power_loss();
  EXPECT_TRUE(read_path(1, root, "other") == content);
}

}  // namespace
}  // namespace tandemfs
