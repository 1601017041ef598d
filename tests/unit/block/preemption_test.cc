// ImageStore under concurrent writers, whose threads a build with TANDEMFS_PLANTED_BUGS delays at
// each hand-off. Every committed sector must survive a kill, a power loss and a snapshot.

#include <spdlog/spdlog.h>

#include <future>

#include "base/injected_delay.h"
#include "base/planted_bug.h"
#include "block/storage/log_area_file.h"
#include "block/write_hold.h"
#include "lossy_file.h"
#include "net/event_loop.h"
#include "test_support.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kImageBytes = 4 * kMebibyte;
constexpr uint64_t kCacheBytes = 4 * kMebibyte;
constexpr uint64_t kBlockCount = (kImageBytes - kReservedAreaEnd) / kBlockBytes;
// Writer 0 fills the log through few blocks. The others write rarely and are delayed for long, so
// that a checkpoint begins within their writes, while most shards of the cache are clean.
constexpr uint64_t kWriterCount = 5;
constexpr uint64_t kBusyBlockCount = 4;
constexpr uint64_t kMinCheckpointCount = 12;
constexpr uint64_t kMinCaptureCount = 24;
constexpr uint64_t kSeedCount = 4;

// Its parts follow the blocks, and split the log's stripe units.
constexpr LogArea kLogArea{.first_address = kImageBytes,
                           .part_bytes = 241 * kBlockBytes,
                           .stride_bytes = 243 * kBlockBytes,
                           .part_count = 17};
// It belongs to a rare writer, and lies where a standby reads the view record.
constexpr uint64_t kHeaderBlock = 1;

enum class LogPlacement : uint8_t { kNone, kFile, kArea };

struct DelayProfile {
  double probability = 0.002;
  Duration max_delay = 2ms;
};

thread_local DelayProfile delay_profile;
std::atomic<uint64_t> next_delay_seed;

[[maybe_unused]] void delay_thread() {
  thread_local Random random(next_delay_seed++);
  if (random.draw_chance(delay_profile.probability)) {
    std::this_thread::sleep_for(random.draw_duration({}, delay_profile.max_delay));
  }
}

uint64_t get_block_offset(uint64_t block) {
  return block == kHeaderBlock ? kBlockBytes : kReservedAreaEnd + block * kBlockBytes;
}

uint64_t get_sector_version(const Bytes& content, uint64_t offset) {
  return *ByteReader(ByteSpan(content).subspan(offset)).read_struct<uint64_t>();
}

Bytes create_block(uint64_t block, uint64_t version) {
  Bytes data(kBlockBytes, static_cast<uint8_t>(version * (block + 1)));
  for (uint64_t offset = 0; offset < kBlockBytes; offset += kSectorBytes) {
    std::memcpy(&data[offset], &version, sizeof(version));
  }
  return data;
}

class PreemptedStore {
 public:
  PreemptedStore(LogPlacement placement, uint64_t seed)
      : has_log_(placement != LogPlacement::kNone),
        has_area_(placement == LogPlacement::kArea),
        random_(seed) {
    next_delay_seed = seed << 32;
    image_.set_write_gate(&hold_);
    log_.set_write_gate(&hold_);
    File* const log = has_area_ ? area_.get() : &log_;
    store_ = require_value(
        ImageStore::create(image_, has_log_ ? log : nullptr, {.cache_bytes = kCacheBytes}));
  }

  void run_writers() {
    const uint64_t checkpoint_count =
        get_counter("block.storage.checkpoints") + (has_log_ ? kMinCheckpointCount : 0);
    std::vector<std::jthread> writers;
    writers.reserve(kWriterCount);
    for (uint64_t index = 0; index < kWriterCount; ++index) {
      writers.emplace_back([this, index, seed = random_.draw()](const std::stop_token& token) {
        run_writer(index, Random(seed), token);
      });
    }
    for (uint64_t count = 0; (count < kMinCaptureCount ||
                              get_counter("block.storage.checkpoints") < checkpoint_count) &&
                             !testing::Test::HasFailure();
         ++count) {
      std::this_thread::sleep_for(random_.draw_duration(20ms, 80ms));
      verify_capture();
    }
  }

 private:
  enum class Capture : uint8_t { kKill, kPowerLoss, kSnapshot };

  void run_writer(uint64_t index, Random random, const std::stop_token& token) {
    if (index != 0) {
      delay_profile = {.probability = 0.3, .max_delay = 40ms};
    }
    while (!token.stop_requested()) {
      std::map<uint64_t, uint64_t> written_versions;
      for (uint64_t count = index == 0 ? 64 : 1; count > 0; --count) {
        const uint64_t block =
            index == kHeaderBlock && random.draw_chance(0.5)
                ? kHeaderBlock
                : index + kWriterCount * random.draw_below(index == 0 ? kBusyBlockCount
                                                                      : kBlockCount / kWriterCount);
        written_versions[block] = ++versions_[block];
        require_value(
            write_block(block, random, /*may_stream=*/index != 0 && block != kHeaderBlock));
      }
      require_value(store_->get_committer().run_commit());
      for (const auto& [block, version] : written_versions) {
        committed_versions_[block] = version;
      }
    }
  }

  Status write_block(uint64_t block, Random& random, bool may_stream) {
    const uint64_t offset = get_block_offset(block);
    const Bytes data = create_block(block, versions_[block]);
    if (may_stream && random.draw_chance(0.1)) {
      const auto promise = std::make_shared<std::promise<Status>>();
      store_->write_streamed(offset, data,
                             [promise](const Status& status) { promise->set_value(status); });
      return promise->get_future().get();
    }
    const std::array segments = {WriteSegment{offset, kBlockBytes, 0, kBlockBytes}};
    while (random.draw_chance(0.5) ? !TRY(store_->try_write_batch({segments, data}))
                                   : TRY(store_->write_some(offset, data)) == 0) {
      TRY(store_->get_committer().run_commit());
    }
    return {};
  }

  // Returns the image and the log.
  std::pair<Bytes, Bytes> capture_files(Capture capture) {
    if (capture == Capture::kSnapshot) {
      const uint64_t hold_id = loop_.run(hold_.start_hold(1h));
      std::pair files{image_.get_visible_content(), log_.get_visible_content()};
      EXPECT_TRUE(hold_.end_hold(hold_id));
      return files;
    }
    const std::lock_guard lock(disk_.mutex);
    if (capture == Capture::kKill) {
      return {image_.get_visible_content(), log_.get_visible_content()};
    }
    return {image_.create_crash_content(random_, 0.5), log_.create_crash_content(random_, 0.5)};
  }

  void verify_capture() {
    const std::vector<uint64_t> min_versions(committed_versions_.begin(),
                                             committed_versions_.end());
    const Capture capture =
        random_.draw_element(std::array{Capture::kKill, Capture::kPowerLoss, Capture::kSnapshot});
    auto [image_content, log_content] = capture_files(capture);
    for (uint64_t offset = 0; has_area_ && offset < kBlockBytes; offset += kSectorBytes) {
      ASSERT_GE(get_sector_version(image_content, get_block_offset(kHeaderBlock) + offset),
                min_versions[kHeaderBlock])
          << "the volume's header in place, after capture " << static_cast<int>(capture);
    }
    LossyDisk disk;
    LossyFile image(disk, "image", std::move(image_content));
    LossyFile log(disk, "log", std::move(log_content));
    if (has_log_) {
      require_value(replay_log(has_area_ ? *open_log_area_file(image, kLogArea) : log, image));
    }
    const Bytes content = image.get_visible_content();
    for (uint64_t offset = 0; offset < kBlockCount * kBlockBytes; offset += kSectorBytes) {
      const uint64_t block = offset / kBlockBytes;
      const uint64_t address = get_block_offset(block) + offset % kBlockBytes;
      const uint64_t version = get_sector_version(content, address);
      ASSERT_GE(version, min_versions[block])
          << "block " << block << " after capture " << static_cast<int>(capture);
      ASSERT_EQ(content[address + kSectorBytes - 1], static_cast<uint8_t>(version * (block + 1)))
          << "block " << block;
    }
  }

  const bool has_log_;
  const bool has_area_;
  Random random_;
  OpenGate gate_;
  WriteHold hold_{gate_};
  EventLoop loop_{generate_cluster_key()};
  LossyDisk disk_;
  LossyFile image_{
      disk_, "image",
      Bytes(kImageBytes + (has_area_ ? kLogArea.part_count * kLogArea.stride_bytes : 0))};
  LossyFile log_{disk_, "log", Bytes(has_area_ ? 0 : kMinLogBytes)};
  const std::unique_ptr<File> area_ = open_log_area_file(image_, kLogArea);
  std::vector<uint64_t> versions_ = std::vector<uint64_t>(kBlockCount);  // Each has one writer.
  std::vector<std::atomic<uint64_t>> committed_versions_ =
      std::vector<std::atomic<uint64_t>>(kBlockCount);
  std::unique_ptr<ImageStore> store_;
};

void run_seeds(LogPlacement placement, uint64_t seed_count) {
  spdlog::set_level(spdlog::level::err);
#ifdef TANDEMFS_PLANTED_BUGS
  delay_function = delay_thread;
#endif
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    PreemptedStore(placement, seed).run_writers();
  }
}

TEST(PreemptionTest, CommittedWritesSurviveWithALog) { run_seeds(LogPlacement::kFile, kSeedCount); }

TEST(PreemptionTest, CommittedWritesSurviveWithALogArea) {
  run_seeds(LogPlacement::kArea, kSeedCount);
}

TEST(PreemptionTest, CommittedWritesSurviveWithoutALog) {
  run_seeds(LogPlacement::kNone, kSeedCount);
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST(PreemptionTest, CheckpointThatSkipsALockedShardAborts) {
  planted_bug = PlantedBug::kSkipLockedCacheShard;
  EXPECT_EXIT(run_seeds(LogPlacement::kFile, 25 * kSeedCount), testing::KilledBySignal(SIGABRT),
              "");
  planted_bug = PlantedBug::kNone;
}
#endif

}  // namespace
}  // namespace tandemfs
