// A read returns the bytes that were written, or EIO.

#include "checksum_fixture.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr int kPunchHole = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

TEST_F(ChecksumTest, SequentialReaderFailsOnlyAtTheDamagedBlock) {
  constexpr uint64_t kBlockCount = 2000;
  constexpr uint64_t kDamagedBlock = 1234;
  const std::string content = generate_content(1, kBlockCount * kBlockBytes);
  const InodeId file = create_file(0, root, "file", content);
  ASSERT_TRUE(damage_block(file, kDamagedBlock));
  const uint64_t prefetched_bytes = get_counter("fs.read_ahead_bytes");
  const uint64_t error_count = get_counter("fs.data_checksum_errors");
  for (uint64_t offset = 0; offset < content.size(); offset += kBlockBytes) {
    if (offset == kDamagedBlock * kBlockBytes) {
      EXPECT_EQ(try_read(1, file, offset, kBlockBytes), EIO);
    } else {
      ASSERT_TRUE(read(1, file, offset, kBlockBytes) == content.substr(offset, kBlockBytes));
    }
  }
  EXPECT_GT(get_counter("fs.read_ahead_bytes") - prefetched_bytes, content.size() / 2);
  EXPECT_EQ(get_counter("fs.data_checksum_errors") - error_count, 1);
}

TEST_F(ChecksumTest, PrefetchedFilesAreVerified) {
  const InodeId directory = create_directory(0, root, "directory");
  std::vector<InodeId> files(20);
  for (int index = 0; index < 20; ++index) {
    files[index] = create_file(0, directory, std::to_string(index), "content");
  }
  ASSERT_TRUE(damage_block(files[15], 0));
  const uint64_t hit_count = get_counter("fs.reads_of_prefetched_files");
  list(1, directory);
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(lookup(1, directory, std::to_string(index)));
    EXPECT_EQ(try_read(1, files[index], 0, 100), index == 15 ? EIO : 0);
  }
  EXPECT_GT(get_counter("fs.reads_of_prefetched_files") - hit_count, 10);
}

TEST_F(ChecksumTest, PartialChangesFailAndWholeOnesReplaceADamagedBlock) {
  const InodeId file = create_file(0, root, "file", std::string(kBlockBytes + 10, 'x'));
  ASSERT_TRUE(damage_block(file, 0));
  ASSERT_TRUE(damage_block(file, 1));
  EXPECT_EQ(get_error(write(1, file, 100, "y")), EIO);
  EXPECT_EQ(get_error(write(1, file, std::nullopt, "y")), EIO);
  EXPECT_EQ(get_error(write(1, file, kBlockBytes, std::string(9, 'y'))), EIO);
  EXPECT_EQ(get_error(set_attributes(1, file, {.size = 100})), EIO);
  EXPECT_EQ(try_allocate(1, file, kPunchHole, 100, 10), EIO);
  EXPECT_EQ(try_read(0, file, 0, 1), EIO);

  ASSERT_TRUE(write(1, file, 0, std::string(kBlockBytes, 'y')));
  ASSERT_TRUE(write(1, file, kBlockBytes, std::string(10, 'y')));
  EXPECT_EQ(read(0, file), std::string(kBlockBytes + 10, 'y'));
}

TEST_F(ChecksumTest, FsckListsEachPathOfADamagedFile) {
  const InodeId directory = create_directory(0, create_directory(0, root, "a"), "b");
  const InodeId file = create_file(0, directory, "file", std::string(kMebibyte, 'x'));
  ASSERT_TRUE(link(0, file, root, "link"));
  const InodeId orphan = create_file(0, root, "orphan", "content");
  ASSERT_TRUE(unlink(0, root, "orphan"));
  create_file(0, root, "intact", "content");
  EXPECT_THAT(verify_data().damaged_files, IsEmpty());

  ASSERT_TRUE(damage_block(file, 200));
  ASSERT_TRUE(damage_block(file, 7));
  ASSERT_TRUE(damage_block(orphan, 0));
  const auto damaged_files = verify_data().damaged_files;
  ASSERT_EQ(damaged_files.size(), 2);
  const DataDamage& damage = damaged_files.at(file.number * kSectorBytes);
  EXPECT_THAT(damage.paths, UnorderedElementsAre("/a/b/file", "/link"));
  EXPECT_EQ(damage.first_offset, 7 * kBlockBytes);
  EXPECT_EQ(damage.block_count, 2);
  EXPECT_THAT(damaged_files.at(orphan.number * kSectorBytes).paths, IsEmpty());

  ASSERT_TRUE(unlink(0, directory, "file"));
  ASSERT_TRUE(set_attributes(0, orphan, {.size = 0}));
  EXPECT_THAT(verify_data().damaged_files.at(file.number * kSectorBytes).paths,
              ElementsAre("/link"));
}

TEST_F(ChecksumTest, ChecksumsTakeNoNodeForAMessageAndFewForALargeFile) {
  const auto count_nodes = [] {
    return get_counter("fs.extent_root_growths") + get_counter("fs.extent_node_splits");
  };
  const uint64_t node_count = count_nodes();
  create_file(0, root, "message", std::string(256 * kKibibyte, 'x'));
  EXPECT_EQ(count_nodes(), node_count);
  const InodeId file = create_file(0, root, "large", std::string(100 * kMebibyte, 'x'));
  EXPECT_LE(count_nodes() - node_count, 40);  // Half-filled nodes would be about 60.
  EXPECT_EQ(get_attributes(0, file).allocated_bytes, 100 * kMebibyte);
}

class FullVolumeChecksumTest : public ChecksumTest {
 protected:
  FullVolumeChecksumTest()
      : ChecksumTest({.node_count = 2,
                      .disk_bytes = 48 * kMebibyte,
                      .format = {.journal_bytes = 4 * kMebibyte, .chunk_bytes = kMebibyte}}) {}
};

TEST_F(FullVolumeChecksumTest, WritesToMappedBlocksNeedNoSpace) {
  std::vector<std::pair<InodeId, uint64_t>> files;
  // Around the capacity of an inode, and several nodes.
  for (const uint64_t block_count : {60, 64, 68, 70, 74, 76, 3000}) {
    const InodeId file = create_file(0, root, std::to_string(block_count));
    ASSERT_EQ(try_allocate(0, file, 0, 0, block_count * kBlockBytes), 0);
    files.emplace_back(file, block_count * kBlockBytes);
  }
  ASSERT_EQ(try_allocate(0, create_file(0, root, "filler"), 0, 0, kGibibyte), ENOSPC);
  for (const auto& [file, size] : files) {
    const std::string content = generate_content(1, size);
    for (uint64_t offset = 0; offset < size; offset += 50'000) {
      ASSERT_TRUE(write(1, file, offset, content.substr(offset, 50'000))) << size << " " << offset;
    }
    for (uint64_t offset = 0; offset < size; offset += 10 * kBlockBytes) {
      ASSERT_TRUE(write(0, file, offset, content.substr(offset, kBlockBytes)));
    }
    EXPECT_TRUE(read(0, file, 0, size) == content);
  }
}

TEST_F(FullVolumeChecksumTest, LargeWritesUseAllSpace) {
  const InodeId file = create_file(0, root, "file");
  const std::string content(8 * kMebibyte, 'x');
  while (write(0, file, std::nullopt, content)) {
  }
  wait_for_checkpoint();
  EXPECT_LE(get_statistics(0).free_bytes, kBlockBytes);
}

// Compares random changes, damage and power losses with a model. The parameter is the seed.
class RandomChecksumTest : public ChecksumTest, public testing::WithParamInterface<int> {
 protected:
  RandomChecksumTest()
      : ChecksumTest(
            {.node_count = 2,
             .format = {.journal_bytes = GetParam() % 2 == 0 ? kMinJournalBytes : kMebibyte,
                        .chunk_bytes = 2 * kMebibyte}}) {}

  // A long range is aligned, because its parts are separate changes.
  std::pair<uint64_t, uint64_t> draw_range() {
    uint64_t offset = random.draw_below(max_offset);
    if (!damaged_blocks.empty() && random.draw_chance(0.3)) {
      offset = random.draw_element(damaged_blocks) * kBlockBytes + random.draw_below(kBlockBytes);
    }
    const bool is_long = random.draw_chance(0.15);
    const uint64_t length = random.draw_between(1, is_long                   ? max_offset / 2
                                                   : random.draw_chance(0.7) ? 9000
                                                                             : 250'000);
    return is_long || random.draw_chance(0.4)
               ? std::pair(round_down(offset, kBlockBytes), round_up(offset + length, kBlockBytes))
               : std::pair(offset, offset + length);
  }

  bool divides_damaged_block(uint64_t offset) const {
    return offset % kBlockBytes != 0 && damaged_blocks.contains(offset / kBlockBytes);
  }
  void forget_damage(uint64_t start, uint64_t end) {
    std::erase_if(damaged_blocks, [=](uint64_t block) {
      return block * kBlockBytes >= start && block * kBlockBytes < end;
    });
  }

  void write_range(uint32_t node, uint64_t start, uint64_t end) {
    const std::string data = generate_content(random.draw(), end - start);
    const bool fails =
        divides_damaged_block(start) || (end < content.size() && divides_damaged_block(end));
    ASSERT_EQ(get_error(write(node, file, start, data)), fails ? EIO : 0);
    if (!fails) {
      content.resize(std::max<size_t>(content.size(), end));
      content.replace(start, data.size(), data);
      forget_damage(start, end);
    }
  }

  void clear_range(uint32_t node, uint64_t start, uint64_t end, int mode) {
    const bool fails = divides_damaged_block(start) || divides_damaged_block(end);
    ASSERT_EQ(try_allocate(node, file, mode | FALLOC_FL_KEEP_SIZE, start, end - start),
              fails ? EIO : 0);
    if (!fails && start < content.size()) {
      std::fill_n(&content[start], std::min<size_t>(end, content.size()) - start, 0);
      forget_damage(start, end);
    }
  }

  void resize(uint32_t node, uint64_t size) {
    const bool fails = size < content.size() && divides_damaged_block(size);
    ASSERT_EQ(get_error(set_attributes(node, file, {.size = size})), fails ? EIO : 0);
    if (!fails) {
      content.resize(size);
      forget_damage(size, UINT64_MAX);
    }
  }

  void check_range(uint32_t node, uint64_t start, uint64_t end) {
    end = std::min<size_t>(end, content.size());
    if (start >= end) {
      return;
    }
    const auto next_damaged = damaged_blocks.lower_bound(start / kBlockBytes);
    if (next_damaged != damaged_blocks.end() && *next_damaged * kBlockBytes < end) {
      ASSERT_EQ(try_read(node, file, start, end - start), EIO);
    } else {
      ASSERT_TRUE(read(node, file, start, end - start) == content.substr(start, end - start));
    }
  }

  void run_step() {
    const auto node = static_cast<uint32_t>(random.draw_below(2));
    const auto [start, end] = draw_range();
    const uint64_t choice = random.draw_below(100);
    if (choice < 45) {
      write_range(node, start, end);
    } else if (choice < 60) {
      clear_range(node, start, end, choice < 53 ? FALLOC_FL_PUNCH_HOLE : FALLOC_FL_ZERO_RANGE);
    } else if (choice < 65) {
      ASSERT_EQ(try_allocate(node, file, FALLOC_FL_KEEP_SIZE, start, end - start), 0);
    } else if (choice < 68) {
      resize(node, end);
    } else if (choice < 70) {
      restart_after_power_loss(PowerLossMode::kRandom);
    } else if (choice < 80) {
      const uint64_t block = start / kBlockBytes;
      if (!damaged_blocks.contains(block) && damage_block(file, block)) {
        damaged_blocks.insert(block);
      }
    } else {
      check_range(node, start, end);
    }
  }

  Random random{static_cast<uint64_t>(GetParam())};
  const uint64_t max_offset = GetParam() % 4 < 2 ? 12 * kMebibyte : 400 * kKibibyte;
  InodeId file;
  std::string content;
  std::set<uint64_t> damaged_blocks;
};

TEST_P(RandomChecksumTest, ExactlyTheDamagedBlocksFail) {
  file = create_file(0, root, "file");
  for (int step = 0; step < 300; ++step) {
    ASSERT_NO_FATAL_FAILURE(run_step()) << "step " << step;
  }
  for (uint64_t offset = 0; offset < content.size(); offset += kBlockBytes) {
    ASSERT_NO_FATAL_FAILURE(check_range(0, offset, offset + kBlockBytes));
  }
  EXPECT_EQ(verify_data().damaged_files[file.number * kSectorBytes].block_count,
            damaged_blocks.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomChecksumTest,
                         testing::Range(0, std::getenv("TANDEMFS_TEST_FULL_SIZE") ? 400 : 8));

}  // namespace
}  // namespace tandemfs
