// Crash consistency of ImageStore, with its real threads, on files that lose unsynced writes.

#include "block/storage/image_store.h"

#include <spdlog/spdlog.h>

#include <future>
#include <semaphore>
#include <set>

#include "block/storage/log_area_file.h"
#include "block/storage/log_replay.h"
#include "block/storage/loop_device.h"
#include "lossy_file.h"
#include "test_support.h"

namespace tandemfs {
namespace {

constexpr uint64_t kImageBytes = 8 * kMebibyte;
constexpr uint64_t kSmallCacheBytes = 4 * kMebibyte;
constexpr uint64_t kDataOffset = kReservedAreaEnd;
constexpr uint64_t kFirstSector = kDataOffset / kSectorBytes;
constexpr uint64_t kSectorCount = kImageBytes / kSectorBytes;

Bytes create_sector(uint64_t index, uint64_t version) {
  Bytes sector(kSectorBytes, static_cast<uint8_t>(version * (index + 1)));
  std::memcpy(sector.data(), &version, sizeof(version));
  return sector;
}

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (std::chrono::steady_clock::now() < deadline) {
    if (condition()) {
      return true;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return false;
}

class ImageStoreTest : public testing::Test {
 protected:
  ImageStoreTest() { spdlog::set_level(spdlog::level::warn); }

  void open_store(DurabilityMode mode = DurabilityMode::kIntentLog) {
    store =
        require_value(ImageStore::create(image, mode == DurabilityMode::kIntentLog ? &log : nullptr,
                                         {.cache_bytes = kSmallCacheBytes}));
  }

  Status commit() { return store->get_committer().run_commit(); }

  Status write(uint64_t offset, ByteSpan data) {
    size_t done = TRY(store->write_some(offset, data));
    while (done < data.size()) {
      TRY(commit());
      done += TRY(store->write_some(offset + done, data.subspan(done)));
    }
    return {};
  }

  std::future<Status> start_streamed_write(uint64_t offset, ByteSpan data) {
    const auto promise = std::make_shared<std::promise<Status>>();
    store->write_streamed(offset, data,
                          [promise](const Status& status) { promise->set_value(status); });
    return promise->get_future();
  }

  Status write_streamed(uint64_t offset, ByteSpan data) {
    return start_streamed_write(offset, data).get();
  }

  static Result<Bytes> recover(Bytes image_content, Bytes log_content,
                               uint64_t cache_bytes = kMinCacheBytes) {
    LossyDisk new_disk;
    LossyFile new_image(new_disk, "image", std::move(image_content));
    LossyFile new_log(new_disk, "log", std::move(log_content));
    TRY(replay_log(new_log, new_image, cache_bytes));
    Random unused(0);
    return new_image.create_crash_content(unused, 0);
  }

  // The image after a power loss and a replay. The disk's mutex must be locked.
  Result<Bytes> recover_from_crash(double survival_probability) {
    return recover(image.create_crash_content(crash_random, survival_probability),
                   log.create_crash_content(crash_random, survival_probability),
                   crash_random.draw_chance(0.5) ? kMinCacheBytes : kMebibyte);
  }

  Bytes recover_without_unsynced_writes() {
    const std::lock_guard lock(disk.mutex);
    return require_value(recover_from_crash(0));
  }

  bool is_visible_content_durable() {
    const Bytes content = recover_without_unsynced_writes();
    Bytes visible(kImageBytes - kDataOffset);
    require_value(store->read(kDataOffset, visible));
    return std::ranges::equal(ByteSpan(content).subspan(kDataOffset), visible);
  }

  uint64_t get_ring_offset(uint64_t position) {
    return LogLayout(require_value(read_sector_struct<LogHeader>(log, 0)))
        .get_file_offset(position);
  }

  void set_request_hook(decltype(LossyDisk::on_request) hook) {
    const std::lock_guard lock(disk.mutex);
    disk.on_request = std::move(hook);
  }

  void fail_next_sync_of(const File& target) {
    set_request_hook([&target, has_failed = false](const File& file, bool is_sync) mutable {
      return is_sync && &file == &target && !std::exchange(has_failed, true) ? make_error(EIO)
                                                                             : Status();
    });
  }

  LossyDisk disk;
  LossyFile image{disk, "image", Bytes(kImageBytes)};
  LossyFile log{disk, "log", Bytes(kMinLogBytes)};
  Random crash_random{1};
  std::unique_ptr<ImageStore> store;
};

class CrashTest : public ImageStoreTest, public testing::WithParamInterface<DurabilityMode> {
 protected:
  void verify_crash() {
    ++crash_count;
    const Bytes content =
        require_value(recover_from_crash(crash_random.draw_element(std::array{0.0, 0.5, 0.99})));
    for (uint64_t index = kFirstSector; index < kSectorCount; ++index) {
      const ByteSpan sector = ByteSpan(content).subspan(index * kSectorBytes, kSectorBytes);
      const uint64_t version = *ByteReader(sector).read_struct<uint64_t>();
      ASSERT_GE(version, committed_versions[index]) << "sector " << index;
      ASSERT_TRUE(std::ranges::equal(sector, create_sector(index, version))) << "sector " << index;
    }
  }

  // Rewrites a range with a new version of about half of its sectors. Whole blocks are written
  // to few addresses.
  void write_random_range(Random& random) {
    const bool is_block = random.draw_chance(0.7);
    const uint64_t count = is_block ? 8 : random.draw_between(1, 400);
    const uint64_t first =
        kFirstSector + (is_block ? random.draw_below(64) * 31 * 8
                                 : random.draw_below(kSectorCount - kFirstSector - count));
    Bytes data;
    for (uint64_t index = first; index < first + count; ++index) {
      versions[index] += random.draw_below(2);
      append_bytes(data, create_sector(index, versions[index]));
    }
    const uint64_t offset = first * kSectorBytes;
    const bool is_streamed = random.draw_chance(0.1);
    require_value(is_streamed ? write_streamed(offset, data) : write(offset, data));
  }

  // Gives random sectors of a few blocks a new version, in one batch.
  void write_random_batch(Random& random) {
    std::vector<WriteSegment> segments;
    Bytes data;
    for (uint64_t block = random.draw_below(64); block < 64; block += random.draw_between(1, 64)) {
      const uint64_t first = kFirstSector + block * 31 * 8;
      const auto sectors = static_cast<SectorMask>(random.draw_between(1, kAllSectors));
      const size_t data_offset = data.size();
      for (uint64_t index = first; index < first + 8; ++index) {
        if ((sectors >> (index - first) & 1) != 0) {
          append_bytes(data, create_sector(index, ++versions[index]));
        }
      }
      const size_t data_length = remove_trailing_zeros(ByteSpan(data).subspan(data_offset)).size();
      segments.push_back({first * kSectorBytes, kBlockBytes, data_offset, data_length, sectors});
    }
    while (!require_value(store->try_write_batch({segments, data}))) {
      require_value(commit());
    }
  }

  std::vector<uint64_t> versions = std::vector<uint64_t>(kSectorCount);
  std::vector<uint64_t> committed_versions = versions;  // Guarded by the disk's mutex.
  int crash_count = 0;                                  // Guarded by the disk's mutex.
};

TEST_P(CrashTest, CommittedSectorsSurvivePowerLossAtAnyRequest) {
  open_store(GetParam());
  const bool has_log = GetParam() == DurabilityMode::kIntentLog;
  const uint64_t checkpoint_count = get_counter("block.storage.checkpoints");
  set_request_hook([this](const File&, bool is_sync) {
    if (crash_random.draw_chance(is_sync ? 0.15 : 0.005) && !HasFailure()) {
      verify_crash();
    }
    return Status();
  });
  Random random(2);
  for (int step = 0; step < 3000; ++step) {  // About six laps of the log.
    write_random_range(random);
    write_random_batch(random);
    if (random.draw_chance(0.05)) {
      require_value(commit());
      const std::lock_guard lock(disk.mutex);
      committed_versions = versions;
    }
  }
  store.reset();
  EXPECT_GE(crash_count, 10);
  EXPECT_EQ(get_counter("block.storage.checkpoints") >= checkpoint_count + 4, has_log);
}

TEST_P(CrashTest, FailedCommitIsNeverFollowedBySuccess) {
  open_store(GetParam());
  Bytes block(kBlockBytes, 1);
  ASSERT_TRUE(write(kDataOffset, block));
  fail_next_sync_of(GetParam() == DurabilityMode::kIntentLog ? log : image);
  EXPECT_FALSE(commit());
  EXPECT_FALSE(commit());
  EXPECT_FALSE(store->close());
  EXPECT_FALSE(write(kDataOffset, block));
  EXPECT_FALSE(store->read(kDataOffset, block));
}

TEST_P(CrashTest, PlainWriteIsCommittedWithoutAFlush) {
  open_store(GetParam());
  const uint64_t commit_number = store->get_committer().get_next_commit_number();
  ASSERT_TRUE(write(kDataOffset, Bytes(kSectorBytes, 1)));
  ASSERT_TRUE(wait_until([&] { return store->get_committer().has_succeeded(commit_number); }));
  EXPECT_TRUE(is_visible_content_durable());
}

TEST_P(CrashTest, WritesResumeWhenTheFilesystemHasSpaceAgain) {
  open_store(GetParam());
  image.set_allocated_bytes(kDataOffset);
  const Bytes data(kImageBytes - kDataOffset, 1);
  EXPECT_EQ(get_error_code(write(kDataOffset, data)), ENOSPC);
  image.set_allocated_bytes(kImageBytes);
  ASSERT_TRUE(wait_until([&] { return write(kDataOffset, data).has_value(); }));
  ASSERT_TRUE(commit());
  EXPECT_TRUE(is_visible_content_durable());
}

TEST_P(CrashTest, RewriteDoesNotWaitForTheSyncOfItsSectors) {
  open_store(GetParam());
  std::atomic<bool> is_syncing = false;
  std::atomic<bool> is_rewritten = false;
  set_request_hook([&](const File&, bool is_sync) {
    if (is_sync) {
      is_syncing = true;
      EXPECT_TRUE(wait_until([&] { return is_rewritten.load(); }));
    }
    return Status();
  });
  const Bytes sector(kSectorBytes, 1);
  EXPECT_TRUE(write(kDataOffset, sector));
  store->get_committer().request_commit();
  EXPECT_TRUE(wait_until([&] { return is_syncing.load(); }));
  EXPECT_EQ(store->write_some(kDataOffset, sector), sector.size());
  is_rewritten = true;
  store.reset();
}

INSTANTIATE_TEST_SUITE_P(Modes, CrashTest,
                         testing::Values(DurabilityMode::kIntentLog, DurabilityMode::kGroupSync));

TEST_F(ImageStoreTest, FailedCheckpointKeepsCommittedWritesInTheLog) {
  store = require_value(ImageStore::create(image, &log));
  fail_next_sync_of(image);
  uint8_t value = 1;
  const auto get_offset = [](uint64_t index) { return (1 + index % 7) * kMebibyte; };
  while (write(get_offset(value), Bytes(kMebibyte, value)) && commit()) {
    ASSERT_LT(++value, 20) << "the log was reused after the failure";
  }
  const Bytes content = recover_without_unsynced_writes();
  for (uint8_t committed = value - 6; committed < value; ++committed) {
    EXPECT_EQ(content[get_offset(committed)], committed);
  }
}

TEST_F(ImageStoreTest, CloseThatKeepsTheLogAbandonsTheCheckpoint) {
  store = require_value(ImageStore::create(image, &log));
  const uint64_t slice_count = get_counter("block.storage.checkpoint_slices");
  const uint64_t checkpoint_count = get_counter("block.storage.checkpoints");
  const Bytes data(kImageBytes - kDataOffset, 1);
  // Starts a sweep, and leaves enough of the ring free that it is paced by time.
  ASSERT_TRUE(write(kDataOffset, ByteSpan(data).first(7 * kMebibyte)));
  ASSERT_TRUE(commit());
  ASSERT_TRUE(
      wait_until([&] { return get_counter("block.storage.checkpoint_slices") > slice_count; }));
  ASSERT_TRUE(write(kDataOffset + 7 * kMebibyte, ByteSpan(data).subspan(7 * kMebibyte)));
  ASSERT_TRUE(store->close_keeping_log());
  store.reset();
  EXPECT_EQ(get_counter("block.storage.checkpoints"), checkpoint_count);
  EXPECT_TRUE(
      std::ranges::equal(ByteSpan(recover_without_unsynced_writes()).subspan(kDataOffset), data));
}

TEST_F(ImageStoreTest, LogWithAnUnwritableBlockIsAppliedThroughAnyPowerLoss) {
  open_store();
  ASSERT_TRUE(write(kDataOffset, Bytes(2 * kBlockBytes, 1)));
  ASSERT_TRUE(commit());
  log.set_unwritable_offset(get_ring_offset(3 * kBlockBytes));
  std::ignore = write(kDataOffset, Bytes(kBlockBytes, 2));
  ASSERT_FALSE(commit());
  store.reset();

  // As after the exit of the server. The parity slot holds the group of the failed commit.
  LossyDisk new_disk;
  LossyFile new_image(new_disk, "image", image.get_visible_content());
  LossyFile new_log(new_disk, "log", log.get_visible_content());
  new_log.set_unwritable_offset(get_ring_offset(3 * kBlockBytes));
  const auto expect_both_writes = [&](const Bytes& content) {
    EXPECT_EQ(content[kDataOffset], 2);
    EXPECT_EQ(content[kDataOffset + kBlockBytes], 1);
  };
  new_disk.on_request = [&](const File&, bool) {
    for (const double probability : {0.0, 0.5, 1.0}) {
      expect_both_writes(
          require_value(recover(new_image.create_crash_content(crash_random, probability),
                                new_log.create_crash_content(crash_random, probability))));
    }
    return Status();
  };
  ASSERT_TRUE(apply_log_to_image(new_log, new_image));
  expect_both_writes(new_image.create_crash_content(crash_random, 0));
  EXPECT_EQ(require_value(read_image_stamp(new_image)).run_id, 0);
}

TEST_F(ImageStoreTest, UnreadableBlocksOfTheLogAtOneLocationCountAsDamage) {
  open_store();
  for (uint8_t value = 1; value <= 4; ++value) {  // Each group takes two blocks.
    ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, value)));
    ASSERT_TRUE(commit());
  }
  store.reset();
  const auto replay = [&](std::vector<uint64_t> unreadable_offsets) -> Result<uint8_t> {
    LossyDisk new_disk;
    LossyFile new_image(new_disk, "image", image.get_visible_content());
    LossyFile new_log(new_disk, "log", log.get_visible_content());
    new_log.set_unreadable_offsets(std::move(unreadable_offsets));
    TRY(replay_log(new_log, new_image));
    return new_image.get_visible_content()[kDataOffset];
  };
  const uint64_t last_group_offset = get_ring_offset(6 * kBlockBytes);
  const uint64_t last_slot_offset = LogLayout::get_slot_offset(1);
  for (const uint64_t offset : {get_ring_offset(kMebibyte), last_group_offset, last_slot_offset}) {
    EXPECT_EQ(replay({offset}), 4) << offset;
  }
  EXPECT_EQ(get_error_code(replay({get_ring_offset(0)})), EUCLEAN);
  EXPECT_EQ(get_error_code(replay({last_group_offset, last_slot_offset})), EIO);
}

// Bug 983. The owner has grown the volume, and this host has not rescanned the device.
TEST_F(ImageStoreTest, LogWithWritesBeyondTheDeviceIsNotCalledCorrupt) {
  constexpr LogArea kArea{kImageBytes, kMinLogBytes, kMinLogBytes, 1};
  constexpr uint64_t kOldBytes = kImageBytes + kMinLogBytes;
  LossyFile device(disk, "device", Bytes(kOldBytes + kBlockBytes));
  const auto area = open_log_area_file(device, kArea);
  const auto writer = require_value(LogWriter::create(*area, device, /*pads_first_lap=*/false));
  const Bytes block(kBlockBytes, 1);
  ASSERT_TRUE(writer->try_append(std::array{LogWriter::Record{kOldBytes, block}}));
  ASSERT_TRUE(writer->commit());

  Bytes content = device.get_visible_content();
  content.resize(kOldBytes);
  LossyFile small_device(disk, "device", std::move(content));
  const Status status = replay_log(*open_log_area_file(small_device, kArea), small_device);
  ASSERT_EQ(get_error_code(status), ENXIO);
  EXPECT_NE(status.error().message.find("rescan"), std::string::npos);
}

TEST_F(ImageStoreTest, SharedLogIsCheckpointedBeforeAnotherOne) {
  LossyFile device(disk, "device", Bytes(kImageBytes + kMinLogBytes));
  const auto area = open_log_area_file(device, {kImageBytes, kMinLogBytes, kMinLogBytes, 1});
  open_store();
  ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, 1)));
  const auto shared_store = require_value(ImageStore::create(device, area.get()));
  ASSERT_TRUE(shared_store->write_some(kDataOffset, Bytes(kBlockBytes, 1)));
  const auto get_tail_position = [](File& file) {
    return require_value(read_sector_struct<LogHeader>(file, 0)).tail_position;
  };
  ASSERT_TRUE(wait_until([&] { return get_tail_position(*area) > 0; }));
  EXPECT_EQ(get_tail_position(log), 0);
}

TEST_F(ImageStoreTest, DetachedLogUndoesNoLaterWrite) {
  open_store();
  ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, 1)));
  ASSERT_TRUE(store->close());
  store.reset();
  ASSERT_TRUE(image.write(kDataOffset, Bytes(kBlockBytes, 2), Durability::kDurable));
  EXPECT_EQ(recover_without_unsynced_writes()[kDataOffset], 2);
}

TEST_F(ImageStoreTest, LastGroupSurvivesABlockThatBecomesUnreadableDuringTheReplay) {
  open_store();
  ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, 1)));
  ASSERT_TRUE(commit());
  store.reset();
  const uint64_t group_offset = get_ring_offset(0);
  const LogReader reader = require_value(LogReader::open(log, image)).value();
  log.set_unreadable_offsets({group_offset});
  EXPECT_EQ(reader.visit_records([](uint64_t, ByteSpan) { return Status(); }), 2 * kBlockBytes);
}

TEST_F(ImageStoreTest, LogAreaCannotBeWrittenAndReadsAsZeros) {
  constexpr LogArea kArea{kMebibyte, 2 * kBlockBytes, 5 * kBlockBytes, 3};
  store = require_value(ImageStore::create(image, nullptr, {.log_area = kArea}));
  const uint64_t begin = kMebibyte - kBlockBytes;
  Bytes content(20 * kBlockBytes, 1);
  store->erase_reserved_ranges(begin, content);
  const Bytes sector(kSectorBytes);
  for (uint64_t offset = 0; offset < content.size(); offset += kSectorBytes) {
    const bool is_reserved = std::set<uint64_t>{1, 2, 6, 7, 11, 12}.contains(offset / kBlockBytes);
    const int expected_error = is_reserved ? EPERM : 0;
    const WriteSegment segment{begin + offset, kSectorBytes, 0, kSectorBytes};
    EXPECT_EQ(content[offset], is_reserved ? 0 : 1) << offset;
    EXPECT_EQ(get_error_code(write(begin + offset, sector)), expected_error) << offset;
    EXPECT_EQ(get_error_code(store->try_write_batch({{&segment, 1}, sector})), expected_error);
    EXPECT_EQ(get_error_code(write_streamed(begin + offset, sector)), expected_error);
    EXPECT_EQ(get_error_code(store->discard(begin + offset, kSectorBytes)), expected_error);
  }
  EXPECT_EQ(get_error_code(write(begin, content)), EPERM);
}

TEST_F(ImageStoreTest, ReleasedBlocksAreNotWrittenInPlaceUnlessTheyAreWrittenAgain) {
  open_store();
  ASSERT_TRUE(write(kDataOffset, Bytes(4 * kBlockBytes, 1)));
  const WriteSegment release{kDataOffset + kBlockBytes, 2 * kBlockBytes, 0, 0, kReleasedSectors};
  ASSERT_EQ(store->try_write_batch({{&release, 1}, {}}), true);
  ASSERT_TRUE(write(kDataOffset + 2 * kBlockBytes, Bytes(kSectorBytes, 2)));
  ASSERT_TRUE(commit());
  EXPECT_EQ(recover_without_unsynced_writes()[kDataOffset + 2 * kBlockBytes], 2);
  ASSERT_TRUE(store->close());
  Bytes expected(4 * kBlockBytes, 1);
  std::fill_n(&expected[kBlockBytes], 2 * kBlockBytes, 0);
  std::fill_n(&expected[2 * kBlockBytes], kSectorBytes, 2);
  Bytes content(expected.size());
  ASSERT_TRUE(image.read(kDataOffset, content));
  EXPECT_EQ(content, expected);
}

TEST(ByteParityTest, EqualsItsDefinition) {
  Random random(1);
  for (const size_t size : {0, 255, 256, 257, 70000}) {
    Bytes bytes(size, 0xff);
    ByteParity expected;
    for (size_t index = 0; index < size; ++index) {
      bytes[index] = index < 512 ? 0xff : random.draw();
      expected.sum += bytes[index];
      expected.weighted_sum += bytes[index] * (size - index);
    }
    EXPECT_EQ(compute_byte_parity(bytes).sum, expected.sum);
    EXPECT_EQ(compute_byte_parity(bytes).weighted_sum, expected.weighted_sum);
  }
}

TEST_F(ImageStoreTest, ReplayRepeatsTheOrderOfRacingWrites) {
  open_store();
  constexpr uint64_t kBlockCount = 1000;
  std::vector<std::jthread> threads;
  for (uint8_t value = 1; value <= 3; ++value) {
    threads.emplace_back([this, value] {
      for (uint64_t block = 1; block <= kBlockCount; ++block) {
        const Bytes data(kBlockBytes, value);
        const WriteSegment segment{kDataOffset + block * kBlockBytes, kBlockBytes, 0, 3001};
        while (value > 1 && !require_value(store->try_write_batch({{&segment, 1}, data}))) {
          require_value(commit());
        }
        if (value == 1) {
          require_value(write(segment.offset, data));
        }
      }
    });
  }
  threads.clear();
  ASSERT_TRUE(commit());
  EXPECT_TRUE(is_visible_content_durable());
}

TEST_F(ImageStoreTest, StreamedWriteRevokesOnlyEarlierRecordsOfItsRange) {
  open_store();
  const uint64_t logged_bytes = get_counter("block.storage.logged_bytes");
  require_value(write(kMebibyte, Bytes(3 * kBlockBytes, 1)));
  require_value(write_streamed(kMebibyte + kBlockBytes, Bytes(kBlockBytes, 2)));
  require_value(write(kMebibyte + kBlockBytes, Bytes(kSectorBytes, 3)));
  require_value(write_streamed(2 * kMebibyte, Bytes(kMebibyte, 4)));
  require_value(commit());
  EXPECT_TRUE(is_visible_content_durable());
  EXPECT_LT(get_counter("block.storage.logged_bytes") - logged_bytes, 8 * kBlockBytes);
}

TEST_F(ImageStoreTest, StreamedWritesContinueDuringASyncOfTheImageAndShareTheNext) {
  open_store();
  std::atomic<int> sync_count = 0;
  std::atomic<bool> are_written = false;
  set_request_hook([&](const File& file, bool is_sync) {
    if (is_sync && &file == &image && ++sync_count == 1) {
      disk.mutex.unlock();
      EXPECT_TRUE(wait_until([&] { return are_written.load(); }));
      disk.mutex.lock();
    }
    return Status();
  });
  std::vector<std::future<Status>> completions;
  for (uint8_t index = 1; index < 8; ++index) {
    completions.push_back(start_streamed_write(index * kMebibyte, Bytes(kMebibyte, index)));
    EXPECT_TRUE(wait_until([&] { return sync_count > 0; }));
    EXPECT_EQ(completions.back().wait_for(Duration::zero()), std::future_status::timeout);
  }
  are_written = true;
  for (std::future<Status>& completion : completions) {
    EXPECT_TRUE(completion.get());
  }
  EXPECT_LE(sync_count, 3);  // A checkpoint may add one.
  EXPECT_TRUE(commit());
  EXPECT_TRUE(is_visible_content_durable());
  store.reset();
}

TEST_F(ImageStoreTest, StreamedWriteFailsIfItsSyncFails) {
  open_store();
  fail_next_sync_of(image);
  EXPECT_FALSE(write_streamed(kMebibyte, Bytes(kMebibyte, 1)));
  EXPECT_FALSE(commit());
}

TEST_F(ImageStoreTest, PaddingOfTheFirstLapErasesNoGroup) {
  open_store();
  constexpr uint64_t kWriteBytes = 48 * kKibibyte;
  for (uint64_t index = 0; index * kWriteBytes < kMinLogBytes + 2 * kMebibyte; ++index) {
    require_value(write((1 + index % 160) * kWriteBytes, Bytes(kWriteBytes, 1 + index % 251)));
    require_value(commit());
    if (index % 20 == 0) {
      ASSERT_TRUE(is_visible_content_durable()) << index;
    }
  }
}

TEST_F(ImageStoreTest, ZerosWrittenAfterADiscardAreDurable) {
  open_store();
  ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, 1)));
  ASSERT_TRUE(store->discard(kDataOffset, kBlockBytes));
  ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, 0)));
  ASSERT_TRUE(commit());
  EXPECT_EQ(recover_without_unsynced_writes()[kDataOffset], 0);
}

TEST_F(ImageStoreTest, CacheAgreesWithTheDiskAfterAPartlyFailedDiscard) {
  open_store(DurabilityMode::kGroupSync);
  ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, 1)));
  ASSERT_TRUE(commit());
  {
    const std::lock_guard lock(disk.mutex);
    image.overwrite(kDataOffset, Bytes(kSectorBytes));  // The part that the discard deallocates.
    disk.on_request = [caller = std::this_thread::get_id()](const File&, bool) {
      return std::this_thread::get_id() == caller ? make_error(EIO) : Status();
    };
  }
  ASSERT_FALSE(store->discard(kDataOffset, kBlockBytes));
  Bytes sector(kSectorBytes);
  ASSERT_TRUE(store->read(kDataOffset, sector));
  EXPECT_EQ(sector, Bytes(kSectorBytes));
}

TEST_F(ImageStoreTest, OldLogIsRefusedAsSoonAsACheckpointHasWrittenLaterData) {
  open_store();
  const Bytes old_log = log.get_visible_content();
  std::atomic<int> error_code = -1;
  set_request_hook([&](const File&, bool) {
    if (error_code == -1 && image.get_visible_content()[kDataOffset] == 1) {
      error_code = get_error_code(recover(image.get_visible_content(), old_log));
    }
    return Status();
  });
  EXPECT_TRUE(write(kDataOffset, Bytes(kSectorBytes, 1)) && commit());
  EXPECT_TRUE(write(kMebibyte, Bytes(kSmallCacheBytes, 2)));
  EXPECT_TRUE(wait_until([&] { return error_code != -1; }));
  EXPECT_EQ(error_code, EUCLEAN);
  store.reset();
}

TEST_F(ImageStoreTest, CorruptionBeforeTheEndOfTheLogIsDetected) {
  open_store();
  for (uint8_t value = 1; value <= 1 + kParitySlotCount; ++value) {
    ASSERT_TRUE(write(kDataOffset, Bytes(kSectorBytes, value)));
    ASSERT_TRUE(commit());
  }
  for (const uint64_t offset : {offsetof(LogHeader, tail_position), get_ring_offset(100)}) {
    Bytes corrupt_log = log.get_visible_content();
    corrupt_log[offset] ^= 1;
    corrupt_log[offset + 1] ^= 1;
    EXPECT_EQ(get_error_code(recover(image.get_visible_content(), corrupt_log)), EUCLEAN);
  }
}

TEST_F(ImageStoreTest, FlippedBitInTheLastGroupIsCorrected) {
  open_store();
  const Bytes image_content = image.get_visible_content();
  ASSERT_TRUE(write(kDataOffset, Bytes(kSectorBytes, 1)) && commit());
  store.reset();
  // In the checksum, the position, the length, the record's header, and its data.
  for (const uint64_t offset : {0, 8, 16, 17, 23, 24, 100}) {
    Bytes corrupt_log = log.get_visible_content();
    corrupt_log[get_ring_offset(offset)] ^= 1;
    std::fill_n(&corrupt_log[LogLayout::get_slot_offset(0)], kParitySlotBytes, 0);
    const Bytes content = require_value(recover(image_content, corrupt_log));
    EXPECT_EQ(std::ranges::count(ByteSpan(content).subspan(kDataOffset), 1), kSectorBytes)
        << offset;
  }
}

TEST_F(ImageStoreTest, ErasedLastGroupIsCorrectedAsSoonAsItsCommitHasEnded) {
  open_store();
  const Bytes image_content = image.get_visible_content();
  ASSERT_TRUE(write(kDataOffset, Bytes(kSectorBytes, 1)) && commit());
  store.reset();
  Bytes corrupt_log = log.create_crash_content(crash_random, 0);
  std::fill_n(&corrupt_log[get_ring_offset(0)], kBlockBytes, 0);
  const Bytes content = require_value(recover(image_content, corrupt_log));
  EXPECT_EQ(std::ranges::count(ByteSpan(content).subspan(kDataOffset), 1), kSectorBytes);
}

TEST_F(ImageStoreTest, UnwritableBlockStaysInTheLogAndFailsNoWrite) {
  open_store();
  image.set_allocated_bytes(kImageBytes - kBlockBytes);
  ASSERT_TRUE(write(kImageBytes - kBlockBytes, Bytes(kBlockBytes, 1)));
  for (uint64_t value = 1; value <= 3 * kMinLogBytes / kMebibyte; ++value) {
    ASSERT_TRUE(write(kMebibyte, Bytes(kMebibyte, value)) && commit());
  }
  EXPECT_EQ(get_error_code(store->close()), ENOSPC);
  store.reset();
  EXPECT_EQ(recover_without_unsynced_writes().back(), 1);
}

// Bug 926. Thin or copy-on-write storage needs space for a write to the ring or to the header.
TEST_F(ImageStoreTest, LogWithoutSpaceFailsCommitsOnlyUntilSpaceIsFreed) {
  open_store();
  Bytes expected(kImageBytes - kDataOffset);
  uint8_t value = 0;
  const auto write_sector = [&] {
    ++value;
    const std::span sector = std::span(expected).subspan(value * kBlockBytes, kSectorBytes);
    std::ranges::fill(sector, value);
    return write(kDataOffset + value * kBlockBytes, sector);
  };
  // With the first limit, the parity slot of a commit is written and its group is not.
  for (const uint64_t allocated_bytes : {get_ring_offset(0), uint64_t{0}}) {
    ASSERT_TRUE(write_sector() && commit());
    log.set_allocated_bytes(allocated_bytes);
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(write_sector());
      EXPECT_EQ(get_error_code(commit()), ENOSPC);
      EXPECT_EQ(recover_without_unsynced_writes()[kDataOffset + (value - count - 1) * kBlockBytes],
                value - count - 1);
    }
    ASSERT_TRUE(store->check_no_sync_failed());
    log.set_allocated_bytes(UINT64_MAX);
    ASSERT_TRUE(commit());
    EXPECT_TRUE(std::ranges::equal(ByteSpan(recover_without_unsynced_writes()).subspan(kDataOffset),
                                   expected));
  }
}

// Bug 926. The group's parity is written and the group is not, so the next start completes it.
TEST_F(ImageStoreTest, StartOnALogAreaWithoutSpaceReportsProgressAndWaits) {
  LossyFile device(disk, "device", Bytes(kImageBytes + kMinLogBytes));
  const auto area = open_log_area_file(device, {kImageBytes, kMinLogBytes, kMinLogBytes, 1});
  store = require_value(ImageStore::create(device, area.get()));
  const LogLayout layout(require_value(read_sector_struct<LogHeader>(*area, 0)));
  device.set_allocated_bytes(kImageBytes + layout.get_file_offset(0));
  ASSERT_TRUE(write(kDataOffset, Bytes(kBlockBytes, 1)));
  EXPECT_EQ(get_error_code(commit()), ENOSPC);
  store.reset();

  int report_count = 0;
  const auto report_progress = [&] {
    if (++report_count == 5) {
      device.set_allocated_bytes(UINT64_MAX);
    }
  };
  EXPECT_TRUE(ImageStore::create(device, area.get(), {.on_replay_progress = report_progress}));
  EXPECT_GE(report_count, 5);
}

TEST_F(ImageStoreTest, LogHeaderWithoutSpaceFailsCheckpointsOnlyUntilSpaceIsFreed) {
  open_store();
  // The header is the only part of the log that the checkpointer's thread writes.
  std::atomic<int> failure_count = 0;
  set_request_hook([&](const File& file, bool is_sync) -> Status {
    std::array<char, 16> thread_name{};
    pthread_getname_np(pthread_self(), thread_name.data(), thread_name.size());
    if (&file != &log || is_sync || std::string_view(thread_name.data()) != "block-writeback") {
      return {};
    }
    ++failure_count;
    return make_error(ENOSPC);
  });
  uint8_t last_value = 0;
  ASSERT_TRUE(wait_until([&] {
    const Status status = write(kMebibyte, Bytes(kMebibyte, ++last_value));
    EXPECT_TRUE(status || status.error().code == ENOSPC);
    return failure_count >= 2;
  }));
  ASSERT_TRUE(commit());
  EXPECT_TRUE(is_visible_content_durable());
  set_request_hook({});
  for (uint64_t value = 1; value <= 2 * kMinLogBytes / kMebibyte; ++value) {
    ASSERT_TRUE(wait_until([&] { return write(kMebibyte, Bytes(kMebibyte, value)) && commit(); }));
  }
  EXPECT_TRUE(is_visible_content_durable());
}

// Bug 928. A standby judges a device by the view record that is in place, without the log.
TEST_F(ImageStoreTest, ReplayBeyondTheCacheWritesNoEarlierViewRecordInPlace) {
  constexpr uint64_t kOffset = kBlockBytes;
  open_store();
  Bytes image_content = image.get_visible_content();
  ASSERT_TRUE(write(kOffset, Bytes(kBlockBytes, 1)));
  ASSERT_TRUE(write(kMebibyte, Bytes(kMebibyte * 5 / 4, 1)));
  ASSERT_TRUE(write(kOffset, Bytes(kBlockBytes, 2)) && commit());
  image_content[kOffset] = 2;
  LossyDisk new_disk;
  LossyFile new_image(new_disk, "image", std::move(image_content));
  LossyFile new_log(new_disk, "log", log.get_visible_content());
  new_disk.on_request = [&](const File&, bool) {
    uint8_t value = 0;
    EXPECT_TRUE(new_image.read(kOffset, std::span(&value, 1)));
    EXPECT_EQ(value, 2);
    return Status();
  };
  ASSERT_TRUE(replay_log(new_log, new_image, /*cache_bytes=*/kMebibyte));
  EXPECT_EQ(new_image.get_visible_content()[kOffset + 1], 2);
}

TEST_F(ImageStoreTest, UnwritableBlockKeepsNoAdjacentBlockInTheLog) {
  open_store();
  image.set_unwritable_offset(kMebibyte + kBlockBytes);
  ASSERT_TRUE(write(kMebibyte, Bytes(3 * kBlockBytes, 1)));
  // The log wraps, so a checkpoint of those three blocks has ended.
  for (uint64_t value = 1; value <= 2 * kMinLogBytes / kMebibyte; ++value) {
    ASSERT_TRUE(write(2 * kMebibyte, Bytes(kMebibyte, value)) && commit());
  }
  store.reset();
  const Bytes content = image.get_visible_content();
  EXPECT_EQ(content[kMebibyte], 1);
  EXPECT_EQ(content[kMebibyte + 2 * kBlockBytes], 1);
  EXPECT_EQ(recover_without_unsynced_writes()[kMebibyte + kBlockBytes], 1);
}

TEST(GroupCommitterTest, CallbackReportsItsOwnCommitWheneverItIsAdded) {
  std::binary_semaphore commit_started(0);
  std::binary_semaphore commit_allowed(0);
  GroupCommitter committer("block-commit",
                           [&, commit_count = 0]() mutable {
                             commit_started.release();
                             commit_allowed.acquire();
                             return ++commit_count == 2 ? make_error(EIO) : Status();
                           },
                           {});
  const auto get_error_future = [&](uint64_t commit_number) {
    const auto promise = std::make_shared<std::promise<int>>();
    committer.call_after_commit(commit_number, [promise](const Status& status) {
      promise->set_value(get_error_code(status));
    });
    return promise->get_future();
  };
  const uint64_t first_number = committer.request_commit();
  commit_started.acquire();
  const uint64_t second_number = committer.request_commit();
  auto first_error = get_error_future(first_number);
  auto second_error = get_error_future(second_number);
  EXPECT_FALSE(committer.has_succeeded(first_number));
  commit_allowed.release();
  EXPECT_EQ(first_error.get(), 0);
  commit_started.acquire();
  EXPECT_EQ(second_error.wait_for(Duration::zero()), std::future_status::timeout);
  commit_allowed.release();
  EXPECT_EQ(second_error.get(), EIO);
  EXPECT_EQ(get_error_future(second_number).get(), EIO);
  EXPECT_EQ(get_error_future(first_number).get(), 0);
  EXPECT_TRUE(committer.has_succeeded(first_number));
  EXPECT_FALSE(committer.has_succeeded(second_number));
}

TEST_F(ImageStoreTest, WriteWithADueTimeStillWaitsForItsCommit) {
  using namespace std::chrono_literals;
  EventLoop loop(generate_cluster_key());
  boost::asio::thread_pool workers(1);
  open_store();
  LoopDevice device(loop, *store, workers, workers);
  set_request_hook([](const File&, bool is_sync) {
    std::this_thread::sleep_for(is_sync ? 30ms : 0ms);
    return Status();
  });
  const Bytes block(kBlockBytes, 1);
  const uint64_t commit_number = store->get_committer().get_next_commit_number();
  EXPECT_TRUE(loop.run(device.write_durably_by(kDataOffset, block, loop.get_time() + 5ms)));
  EXPECT_TRUE(store->get_committer().has_succeeded(commit_number));
  EXPECT_EQ(recover_without_unsynced_writes()[kDataOffset], 1);
  fail_next_sync_of(log);
  EXPECT_FALSE(loop.run(device.write_durably_by(2 * kDataOffset, block, loop.get_time() + 50ms)));
  store.reset();
}

TEST_F(ImageStoreTest, BlockedAllocationsLeaveAWorkerForReads) {
  constexpr int kRequestCount = 8;
  EventLoop loop(generate_cluster_key());
  boost::asio::thread_pool workers(3);
  open_store();
  LoopDevice device(loop, *store, workers, workers);
  std::atomic<bool> has_read = false;
  std::atomic<int> allocation_count = 0;
  disk.on_allocation = [&] {
    EXPECT_TRUE(wait_until([&] { return has_read.load(); }));
    ++allocation_count;
  };
  const auto allocate_block = [&]() -> Task<> {
    std::ignore = co_await device.allocate_range(kDataOffset, kBlockBytes);
  };
  const auto read_during_allocations = [&]() -> Task<> {
    TaskScope scope;
    for (int index = 0; index < kRequestCount; ++index) {
      scope.spawn_inline(allocate_block());
    }
    const Result<Bytes> block = co_await device.read_uncached(kDataOffset, kBlockBytes);
    EXPECT_TRUE(block);
    has_read = true;
    co_await scope.join();
  };
  loop.run(read_during_allocations());
  EXPECT_EQ(allocation_count, kRequestCount);
  workers.join();
  store.reset();
}

TEST_F(ImageStoreTest, SyncFailsIfAConcurrentDurableWriteConsumedTheError) {
  std::future<Status> sync_status;
  disk.on_request = [&, is_first = true](const File&, bool) mutable -> Status {
    if (!std::exchange(is_first, false)) {
      return {};
    }
    sync_status = std::async(std::launch::async, [this] { return image.sync(); });
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    return make_error(EIO);
  };
  EXPECT_FALSE(image.write(0, Bytes(kSectorBytes), Durability::kDurable));
  EXPECT_FALSE(sync_status.get());
}

TEST_F(ImageStoreTest, FullFilesystemFailsWritesButAllowsARestartAndLosesNothing) {
  open_store();
  image.set_allocated_bytes(kDataOffset);
  Bytes block(kBlockBytes, 1);
  uint64_t end_offset = kDataOffset;
  Status status;
  while ((status = write(end_offset, block))) {
    end_offset += kBlockBytes;
  }
  EXPECT_EQ(get_error_code(status), ENOSPC);
  EXPECT_EQ(get_error_code(store->close()), ENOSPC);
  store.reset();

  open_store();
  Bytes data(end_offset - kDataOffset);
  ASSERT_TRUE(store->read(kDataOffset, data));
  EXPECT_TRUE(data == Bytes(data.size(), 1));
  image.set_allocated_bytes(kImageBytes);
  ASSERT_TRUE(store->close());
  EXPECT_TRUE(std::ranges::equal(
      data, ByteSpan(image.get_visible_content()).subspan(kDataOffset, data.size())));
}

}  // namespace
}  // namespace tandemfs
