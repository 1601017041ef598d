#include "block/storage/block_cache.h"

#include <future>
#include <semaphore>

#include "lossy_file.h"
#include "test_support.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kImageBytes = 16 * kMebibyte;
constexpr uint64_t kCacheBytes = 2 * kMebibyte;

class BlockCacheTest : public testing::Test {
 protected:
  void write(uint64_t offset, ByteSpan data) {
    for (size_t done = cache->write_some(offset, data, nullptr); done < data.size();) {
      require_value(cache->write_back_all());
      done += cache->write_some(offset + done, data.subspan(done), nullptr);
    }
  }

  Bytes read(uint64_t offset, uint64_t length) {
    Bytes data(length);
    if (!cache->read_if_cached(offset, data)) {
      require_value(cache->read(offset, data));
    }
    return data;
  }

  bool is_cached(uint64_t offset) {
    Bytes sector(kSectorBytes);
    return cache->read_if_cached(offset, sector);
  }

  // Writes four times the capacity, to the upper half of the image.
  void flood_cache() {
    const Bytes data(kCacheBytes / 8, 9);
    for (uint64_t offset = kImageBytes / 2; offset < kImageBytes; offset += data.size()) {
      write(offset, data);
      require_value(cache->write_back_all());
    }
  }

  LossyDisk disk;
  LossyFile image{disk, "image", Bytes(kImageBytes, 7)};
  const std::unique_ptr<BlockCache> cache = require_value(BlockCache::create(image, kCacheBytes));
  const Bytes ones = Bytes(kSectorBytes, 1);
};

TEST_F(BlockCacheTest, WriteOfOneSectorNeedsNoReadAndKeepsItsNeighbors) {
  int read_count = 0;
  disk.after_read = [&] { ++read_count; };
  write(kSectorBytes, ones);
  EXPECT_EQ(read(kSectorBytes, kSectorBytes), ones);
  require_value(cache->write_back_all());
  write(3 * kSectorBytes, ones);
  EXPECT_EQ(read_count, 0);
  Bytes expected(kBlockBytes, 7);
  std::ranges::copy(ones, &expected[kSectorBytes]);
  std::ranges::copy(ones, &expected[3 * kSectorBytes]);
  EXPECT_EQ(read(0, kBlockBytes), expected);
  EXPECT_EQ(read(0, kBlockBytes), expected);
  EXPECT_EQ(read_count, 1);
}

TEST_F(BlockCacheTest, CapacityBoundsDirtyData) {
  const size_t length = cache->write_some(0, Bytes(2 * kCacheBytes), nullptr);
  EXPECT_GT(length, kCacheBytes / 2);
  EXPECT_LE(length, kCacheBytes);
}

TEST_F(BlockCacheTest, ReusedBlocksOutlastAFlood) {
  write(0, ones);
  write(kBlockBytes, ones);
  ASSERT_TRUE(is_cached(0));
  flood_cache();
  EXPECT_TRUE(is_cached(0));
  EXPECT_FALSE(is_cached(kBlockBytes));
}

TEST_F(BlockCacheTest, SlowReadDoesNotCacheWhatAWriteHasReplaced) {
  disk.after_read = [&] {
    write(0, ones);
    flood_cache();
  };
  read(0, kBlockBytes);
  disk.after_read = {};
  EXPECT_EQ(read(0, kSectorBytes), ones);
}

TEST_F(BlockCacheTest, WriteBackWaitsForThatOfAnotherThreadButWritesDoNot) {
  std::binary_semaphore write_started(0);
  std::binary_semaphore write_allowed(0);
  disk.on_request = [&, is_first = true](const File&, bool) mutable {
    if (std::exchange(is_first, false)) {
      write_started.release();
      write_allowed.acquire();
    }
    return Status();
  };
  const auto write_back = [this] { return cache->write_back(std::array{uint64_t{0}}); };
  write(0, ones);
  auto first_status = std::async(std::launch::async, write_back);
  write_started.acquire();
  auto second_status = std::async(std::launch::async, write_back);
  EXPECT_EQ(second_status.wait_for(50ms), std::future_status::timeout);
  write(0, Bytes(kSectorBytes, 2));
  write_allowed.release();
  EXPECT_TRUE(first_status.get() && second_status.get() && cache->write_back_all());
  EXPECT_EQ(image.get_visible_content()[0], 2);
}

TEST_F(BlockCacheTest, FailedWriteBackKeepsTheBlockDirty) {
  write(0, ones);
  disk.on_request = [](const File&, bool) { return make_error(ENOSPC); };
  EXPECT_EQ(get_error_code(cache->write_back_all()), ENOSPC);
  EXPECT_EQ(image.get_visible_content()[0], 7);
  disk.on_request = {};
  flood_cache();
  EXPECT_EQ(image.get_visible_content()[0], 1);
}

TEST_F(BlockCacheTest, ShortGapsOfWrittenBlocksJoinTheirNeighborsInOneWrite) {
  Bytes expected(12 * kBlockBytes);
  for (uint64_t index = 0; index < expected.size(); ++index) {
    expected[index] = index / kBlockBytes;
  }
  write(0, expected);
  require_value(cache->write_back_all());
  for (const uint64_t index : {0, 5, 11}) {
    write(index * kBlockBytes, ones);
    std::ranges::copy(ones, &expected[index * kBlockBytes]);
  }
  int write_count = 0;
  disk.on_request = [&](const File&, bool) {
    ++write_count;
    return Status();
  };
  const std::vector<uint64_t> offsets = cache->add_gap_blocks(cache->take_queued_offsets());
  EXPECT_EQ(offsets.size(), 7);
  require_value(cache->write_back(offsets));
  EXPECT_EQ(write_count, 2);
  expected.resize(kImageBytes, 7);
  EXPECT_TRUE(image.get_visible_content() == expected);
  EXPECT_TRUE(cache->list_unwritten_blocks({0, kImageBytes}).empty());
}

// A block that was only read may be a hole, or in the reserved area, whose writes bypass the cache.
TEST_F(BlockCacheTest, GapWithAnUnwrittenPartialOrDiscardedBlockStaysOpen) {
  const Bytes block(kBlockBytes, 1);
  read(kBlockBytes, kBlockBytes);
  write(3 * kBlockBytes, ones);
  write(5 * kBlockBytes, block);
  write(6 * kBlockBytes, block);
  require_value(cache->write_back_all());
  cache->invalidate_range(6 * kBlockBytes, kBlockBytes);
  read(6 * kBlockBytes, kBlockBytes);
  const std::vector<uint64_t> offsets = {0, 2 * kBlockBytes, 4 * kBlockBytes, 7 * kBlockBytes};
  EXPECT_EQ(cache->add_gap_blocks(offsets), offsets);
}

// Each thread owns every fourth sector, so all of them share every block.
TEST_F(BlockCacheTest, ConcurrentThreadsReadTheirLatestWrites) {
  constexpr uint64_t kThreadCount = 4;
  constexpr uint64_t kSectorCount = 2 * kCacheBytes / kSectorBytes;
  Bytes expected = image.get_visible_content();
  std::vector<std::jthread> threads(kThreadCount);
  for (uint64_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index] {
      Random random(index);
      for (int step = 0; step < 10'000; ++step) {
        const uint64_t row_count = random.draw_chance(0.5) ? 8 : kSectorCount / kThreadCount;
        const uint64_t offset =
            (random.draw_below(row_count) * kThreadCount + index) * kSectorBytes;
        const auto sector = std::span(expected).subspan(offset, kSectorBytes);
        ASSERT_TRUE(std::ranges::equal(read(offset, kSectorBytes), sector)) << offset;
        std::ranges::fill(sector, step);
        if (random.draw_chance(0.7) ||
            require_value(cache->write_through_some(offset, sector)) == 0) {
          write(offset, sector);
        }
      }
    });
  }
  threads.clear();
  require_value(cache->write_back_all());
  EXPECT_TRUE(image.get_visible_content() == expected);
}

}  // namespace
}  // namespace tandemfs
