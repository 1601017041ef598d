// A commit of the intent log is one flush, and damage at one location never drops its group.

#include <spdlog/spdlog.h>

#include "block/storage/log_writer.h"
#include "lossy_file.h"
#include "test_support.h"

namespace tandemfs {
namespace {

constexpr uint64_t kDataOffset = 64 * kKibibyte;
constexpr uint64_t kImageBytes = kDataOffset + kMaxLogGroupBytes;
constexpr uint64_t kMaxDataBytes = kMaxLogGroupBytes - kSectorBytes;
constexpr uint64_t kGapBytes = kMinLogBytes / 64;

class LogParityTest : public testing::Test {
 protected:
  LogParityTest() { spdlog::set_level(spdlog::level::err); }

  // Commits one group that overwrites the data of the previous one.
  void commit_group(uint64_t data_bytes) {
    previous_data = data;
    data.resize(data_bytes);
    std::ranges::generate(data, [this] { return static_cast<uint8_t>(random.draw_below(256)); });
    last_position = writer->get_head_position();
    ASSERT_TRUE(writer->try_append(std::array{LogWriter::Record{kDataOffset, data}}));
    require_value(writer->commit());
  }

  // Returns the data of the last record that a replay applies.
  Result<Bytes> read_last_record(Bytes log_content) {
    LossyDisk new_disk;
    LossyFile new_image(new_disk, "image", image.get_visible_content());
    LossyFile new_log(new_disk, "log", std::move(log_content));
    Bytes last_data;
    TRY(TRY(LogReader::open(new_log, new_image))
            .value()
            .scan_records([&](const LogRecordHeader&, ByteSpan record_data, uint64_t) {
              last_data.assign(record_data.begin(), record_data.end());
              return Status();
            }));
    return last_data;
  }

  void restart_writer() {
    const LogReader reader = require_value(LogReader::open(log, image)).value();
    const uint64_t head_position =
        require_value(reader.visit_records([](uint64_t, ByteSpan) { return Status(); }));
    writer = require_value(LogWriter::resume(log, image, reader, head_position, false));
  }

  // Erases each range of kGapBytes that touches the last group's start in a lane, or a slot.
  void expect_correction_at_each_location() {
    std::vector<uint64_t> offsets = {LogLayout::get_slot_offset(0), LogLayout::get_slot_offset(1)};
    for (uint64_t position = last_position;
         position < writer->get_head_position() && offsets.size() < 7;
         position = round_up(position + 1, kLogStripeUnitBytes)) {
      const uint64_t offset = layout.get_file_offset(position);
      offsets.push_back(offset);
      expect_correction_after_erasure(offset + kBlockBytes - kGapBytes);
    }
    for (const uint64_t offset : offsets) {
      expect_correction_after_erasure(offset);
    }
  }

  void expect_correction_after_erasure(uint64_t offset) {
    Bytes content = log.create_crash_content(random, 0);
    std::fill_n(&content[offset], std::min(kGapBytes, content.size() - offset), 0);
    EXPECT_TRUE(read_last_record(std::move(content)) == data)
        << "offset " << offset << ", position " << last_position << ", size " << data.size();
  }

  void erase_block(Bytes& log_content, uint64_t position) const {
    std::fill_n(&log_content[layout.get_file_offset(position)], kBlockBytes, 0);
  }

  Random random{1};
  LossyDisk disk;
  LossyFile image{disk, "image", create_volume_content(kImageBytes)};
  LossyFile log{disk, "log", Bytes(kMinLogBytes)};
  std::unique_ptr<LogWriter> writer = require_value(LogWriter::create(log, image, false));
  const LogLayout layout{require_value(read_sector_struct<LogHeader>(log, 0))};
  Bytes data;
  Bytes previous_data;
  uint64_t last_position = 0;
};

TEST_F(LogParityTest, CommitIsOneFlushAndItsParityIsAQuarterOfALargeGroup) {
  int flush_count = 0;
  disk.on_request = [&](const File&, bool is_sync) {
    flush_count += is_sync ? 1 : 0;
    return Status();
  };
  const uint64_t parity_bytes = get_counter("block.storage.parity_bytes");
  commit_group(kMaxDataBytes);
  EXPECT_EQ(flush_count, 1);
  EXPECT_EQ(get_counter("block.storage.parity_bytes") - parity_bytes,
            kBlockBytes + kMaxLogGroupBytes / 4);
  commit_group(kSectorBytes);
  EXPECT_EQ(flush_count, 2);
}

TEST_F(LogParityTest, DamageAtAnyOneLocationOfTheLastGroupIsCorrected) {
  for (const uint64_t data_bytes :
       {kSectorBytes, 60 * kKibibyte, 100 * kKibibyte, 300 * kKibibyte, kMaxDataBytes}) {
    require_value(writer->advance_tail(writer->get_head_position()));
    commit_group(data_bytes);
    expect_correction_at_each_location();
  }
}

// The end of each lane precedes the start of the next one, and the slots precede the first lane.
TEST_F(LogParityTest, DamageToAGroupThatWrapsIsCorrected) {
  while (writer->get_head_position() < layout.get_ring_bytes()) {
    require_value(writer->advance_tail(writer->get_head_position()));
    const uint64_t free_bytes = layout.get_ring_bytes() - writer->get_head_position();
    commit_group(free_bytes <= kMebibyte ? kMaxDataBytes : 500 * kKibibyte);
  }
  expect_correction_at_each_location();
  for (uint64_t lane_index = 0; lane_index < kLogLaneCount; ++lane_index) {
    expect_correction_after_erasure(layout.get_file_offset(lane_index * kLogStripeUnitBytes) +
                                    kBlockBytes - kGapBytes);
  }
}

TEST_F(LogParityTest, PowerLossInACommitWithDamageToItsPredecessorDropsNoCommittedGroup) {
  commit_group(kSectorBytes);
  int replay_count = 0;
  disk.on_request = [&](const File&, bool is_sync) {
    for (int trial = 0; is_sync && trial < 6; ++trial) {
      Bytes content = log.create_crash_content(random, 0.2 + 0.15 * trial);
      EXPECT_TRUE(read_last_record(content)) << "a torn commit was taken for damage";
      erase_block(content, last_position - round_up(previous_data.size() + 1, kBlockBytes));
      const Bytes last_data = require_value(read_last_record(std::move(content)));
      EXPECT_TRUE(last_data == previous_data || last_data == data);
      ++replay_count;
    }
    return Status();
  };
  for (const uint64_t data_bytes : {kSectorBytes, 8 * kKibibyte, 300 * kKibibyte, kSectorBytes}) {
    commit_group(data_bytes);
  }
  EXPECT_EQ(replay_count, 24);
}

TEST_F(LogParityTest, ErasureOfTheLastThreeGroupsIsReported) {
  for (int index = 0; index < 3; ++index) {
    commit_group(kSectorBytes);
  }
  Bytes content = log.get_visible_content();
  std::fill_n(&content[layout.get_file_offset(0)], kGapBytes, 0);
  EXPECT_EQ(get_error_code(read_last_record(std::move(content))), EUCLEAN);
}

TEST_F(LogParityTest, SlotOfATornCommitStatesThatItsPredecessorIsDurable) {
  commit_group(300 * kKibibyte);
  commit_group(kSectorBytes);
  Bytes content = log.get_visible_content();
  erase_block(content, 0);
  erase_block(content, kLogStripeUnitBytes);
  erase_block(content, last_position);
  std::fill_n(&content[LogLayout::get_slot_offset(1) + kBlockBytes], kBlockBytes, 0);
  EXPECT_EQ(get_error_code(read_last_record(std::move(content))), EUCLEAN);
}

TEST_F(LogParityTest, RestartWritesAReconstructedGroupBeforeItsSlotIsReused) {
  commit_group(300 * kKibibyte);
  log.overwrite(layout.get_file_offset(kLogStripeUnitBytes), Bytes(kBlockBytes));
  disk.on_request = [&](const File&, bool) {
    EXPECT_TRUE(read_last_record(log.create_crash_content(random, 0.5)) == data);
    return Status();
  };
  restart_writer();
  disk.on_request = nullptr;
  commit_group(kSectorBytes);
  commit_group(kSectorBytes);
  EXPECT_TRUE(read_last_record(log.create_crash_content(random, 0)) == data);
}

TEST_F(LogParityTest, SalvageWithoutAHeaderReconstructsTheLastGroup) {
  commit_group(kSectorBytes);
  commit_group(kSectorBytes);
  Bytes content = log.get_visible_content();
  std::fill_n(content.begin(), kBlockBytes, 0);
  erase_block(content, last_position);
  LossyFile damaged_log(disk, "damaged log", std::move(content));
  const LogReader reader = require_value(LogReader::open_damaged(damaged_log, image)).value();
  EXPECT_FALSE(reader.has_lost_groups());
  EXPECT_EQ(reader.visit_records([](uint64_t, ByteSpan) { return Status(); }), 2 * kBlockBytes);
}

TEST_F(LogParityTest, LogWithoutParityIsContinuedWithCommitRecordsAndSalvaged) {
  auto header = require_value(read_sector_struct<LogHeader>(log, 0));
  header.version = kLinearLogVersion;
  header.checksum = compute_header_checksum(header);
  log.overwrite(0, get_struct_bytes(header));
  restart_writer();
  commit_group(kSectorBytes);
  commit_group(kSectorBytes);
  Bytes content = log.create_crash_content(random, 0);
  EXPECT_TRUE(read_last_record(content) == data);
  std::fill_n(&content[kBlockBytes + last_position], kBlockBytes, 0);
  EXPECT_EQ(get_error_code(read_last_record(content)), EUCLEAN);

  log.overwrite(0, Bytes(kBlockBytes));
  const LogReader reader = require_value(LogReader::open_damaged(log, image)).value();
  EXPECT_EQ(reader.visit_records([](uint64_t, ByteSpan) { return Status(); }), 2 * kBlockBytes);
}

}  // namespace
}  // namespace tandemfs
