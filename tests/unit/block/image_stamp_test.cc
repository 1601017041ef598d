// The intent log is replayed only onto the state of the image that it continues.

#include <spdlog/spdlog.h>

#include "block/storage/log_reader.h"
#include "block/storage/log_writer.h"
#include "lossy_file.h"
#include "test_support.h"

namespace tandemfs {
namespace {

constexpr uint64_t kDataOffset = 64 * kKibibyte;

class ImageStampTest : public testing::Test {
 protected:
  ImageStampTest() { spdlog::set_level(spdlog::level::warn); }

  void start_log() {
    writer = require_value(LogWriter::create(log, image, /*pads_first_lap=*/true));
  }

  // Logs a write that does not reach the image.
  void log_value(uint8_t value) {
    const Bytes sector(kSectorBytes, value);
    ASSERT_TRUE(writer->try_append(std::array{LogWriter::Record{kDataOffset, sector}}));
    require_value(writer->commit());
  }

  void run_checkpoint(uint8_t value) {
    require_value(image.write(kDataOffset, Bytes(kSectorBytes, value), Durability::kDurable));
    require_value(writer->advance_tail(writer->get_head_position()));
  }

  // Returns the value that a replay leaves.
  static Result<uint8_t> replay_copies(const Bytes& image_content, Bytes log_content) {
    LossyDisk new_disk;
    LossyFile new_image(new_disk, "image", image_content);
    LossyFile new_log(new_disk, "log", std::move(log_content));
    const Status status = replay_log(new_log, new_image);
    EXPECT_TRUE(status || new_image.get_visible_content() == image_content);
    return status.map([&] { return new_image.get_visible_content()[kDataOffset]; });
  }

  LossyDisk disk;
  LossyFile image{disk, "image", create_volume_content(kMebibyte)};
  LossyFile log{disk, "log", Bytes(kMinLogBytes)};
  std::unique_ptr<LogWriter> writer;
};

TEST_F(ImageStampTest, CopyFromBeforeTheServersStartIsRefused) {
  const Bytes unserved_copy = image.get_visible_content();
  start_log();
  const Bytes earlier_run_copy = image.get_visible_content();
  start_log();
  log_value(1);
  EXPECT_EQ(get_error_code(replay_copies(unserved_copy, log.get_visible_content())), EXDEV);
  EXPECT_EQ(get_error_code(replay_copies(earlier_run_copy, log.get_visible_content())), EXDEV);
  EXPECT_EQ(replay_copies(image.get_visible_content(), log.get_visible_content()), 1);
}

TEST_F(ImageStampTest, CopiesFromDifferentCheckpointsAreRefused) {
  start_log();
  log_value(1);
  const Bytes old_image = image.get_visible_content();
  const Bytes old_log = log.get_visible_content();
  log_value(2);
  EXPECT_EQ(replay_copies(old_image, log.get_visible_content()), 2);
  run_checkpoint(2);
  log_value(3);
  EXPECT_EQ(get_error_code(replay_copies(old_image, log.get_visible_content())), EXDEV);
  EXPECT_EQ(get_error_code(replay_copies(image.get_visible_content(), old_log)), EXDEV);
  EXPECT_EQ(replay_copies(old_image, old_log), 1);
}

TEST_F(ImageStampTest, SalvageIgnoresACopyOfTheLogFromBeforeACheckpoint) {
  start_log();
  log_value(1);
  LossyFile old_log(disk, "old log", log.get_visible_content());
  log_value(2);
  run_checkpoint(2);
  EXPECT_FALSE(require_value(LogReader::open_damaged(old_log, image)).has_value());
}

TEST_F(ImageStampTest, SalvageReportsWhetherAnyGroupIsLost) {
  start_log();
  // The parity slots cover only the last groups.
  for (uint8_t value = 1; value <= 3 + kParitySlotCount; ++value) {
    log_value(value);
  }
  require_value(writer->stamp_head_position());
  const LogLayout layout(require_value(read_sector_struct<LogHeader>(log, 0)));
  for (uint64_t block = 0; block <= 3 + kParitySlotCount;
       ++block) {  // The header, then each group.
    Bytes content = log.get_visible_content();
    std::fill_n(&content[block == 0 ? 0 : layout.get_file_offset((block - 1) * kBlockBytes)],
                kBlockBytes, 0);
    LossyFile damaged_log(disk, "damaged log", std::move(content));
    EXPECT_EQ(require_value(LogReader::open_damaged(damaged_log, image)).value().has_lost_groups(),
              block > 0 && block <= 3);
  }
}

TEST_F(ImageStampTest, PowerLossAtAnyRequestLeavesAMatchingPair) {
  Random random(1);
  int crash_count = 0;
  disk.on_request = [&](const File&, bool) {
    ++crash_count;
    for (const double probability : {0.0, 1.0}) {
      EXPECT_TRUE(replay_copies(image.create_crash_content(random, probability),
                                log.create_crash_content(random, probability)));
    }
    return Status();
  };
  start_log();
  log_value(1);
  run_checkpoint(1);
  EXPECT_EQ(crash_count, 23);
}

TEST_F(ImageStampTest, CopyFromBeforeAWriteThatBypassedTheLogIsRefused) {
  start_log();
  const Bytes old_image = image.get_visible_content();
  require_value(image.write(kDataOffset, Bytes(kSectorBytes, 1), Durability::kDurable));
  ASSERT_TRUE(writer->sync_image());
  ASSERT_TRUE(writer->try_append(std::array{writer->make_sync_record()}));
  require_value(writer->commit());
  EXPECT_EQ(get_error_code(replay_copies(old_image, log.get_visible_content())), EXDEV);
  EXPECT_EQ(replay_copies(image.get_visible_content(), log.get_visible_content()), 1);
}

}  // namespace
}  // namespace tandemfs
