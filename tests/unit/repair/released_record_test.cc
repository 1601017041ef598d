// Journals in which the array has erased the released records, and whose header is then damaged.

#include <gmock/gmock.h>

#include "fsck/repair/journal_salvage.h"
#include "journal/journal_area.h"
#include "unit/journal/gated_device.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRingBytes = 16 * kMebibyte;
constexpr uint64_t kBlocksPerRecord = 12;

class ReleasedRecordTest : public testing::Test, public TestVolume {
 protected:
  ReleasedRecordTest()
      : TestVolume(1, {.slot_count = 1, .journal_bytes = kRingBytes, .chunk_bytes = 64 * kKibibyte},
                   64 * kMebibyte) {}

  uint64_t append_record() {
    std::vector<DataUpdate> data;
    data.reserve(kBlocksPerRecord);
    ++version;
    for (uint64_t index = 0; index < kBlocksPerRecord; ++index) {
      data.push_back(make_data(inode, 7, get_block_address(index), version));
    }
    return journal->append(std::array{make_inode(inode, version, 7)}, data);
  }

  // Leaves the last record in the ring only, and `headers` with each checkpoint.
  void write_records_and_crash(uint64_t record_count) {
    const uint64_t released_bytes = get_counter("journal.released_bytes");
    for (uint64_t index = 1; index < record_count; ++index) {
      simulator.run(journal->wait_until_durable(append_record()));
      const JournalHeader header = simulator.run(area.read_header()).value();
      if (headers.empty() || headers.back().start_sequence != header.start_sequence) {
        headers.push_back(header);
      }
    }
    device.block_writes([](const auto& write) { return write.durability != Durability::kDurable; });
    simulator.run(journal->wait_until_durable(append_record()));
    journal.reset();
    ASSERT_GT(get_counter("journal.released_bytes") - released_bytes,
              record_count * kBlocksPerRecord * kBlockBytes / 2);
    ASSERT_FALSE(has_block(get_block_address(0), version));
  }

  void expect_salvage_without_loss() {
    std::string changes;
    const RepairOptions options{.on_change = [&](const std::string& text) { changes += text; }};
    OverlayDevice overlay(disk);
    ASSERT_TRUE(simulator.run(salvage_journals(overlay, {overlay, superblock, options})));
    EXPECT_THAT(changes, testing::Not(testing::HasSubstr("lost")));
    EXPECT_EQ(simulator.run(overlay.read(get_block_address(0), kBlockBytes)), make_block(version));
  }

  GatedDevice device{disk};
  const JournalArea area{disk, superblock, 0};
  std::unique_ptr<Journal> journal =
      simulator.run(Journal::open(device, superblock, 0, {})).value();
  const uint64_t inode = get_inode_address(0);
  uint64_t version = 1;
  std::vector<JournalHeader> headers;
};

TEST_F(ReleasedRecordTest, LostWriteOfTheLastCheckpointIsCorrected) {
  write_records_and_crash(400);
  const uint64_t start_sequence = simulator.run(area.read_header()).value().start_sequence;
  std::erase_if(headers,
                [&](const auto& header) { return header.start_sequence == start_sequence; });
  ASSERT_TRUE(simulator.run(area.write_header(headers.back())));
  ASSERT_TRUE(replay(0));
  EXPECT_TRUE(has_block(get_block_address(0), version));
}

TEST_F(ReleasedRecordTest, AnyEarlierHeaderIsCorrectedOrReportedAndRepairedWithoutLoss) {
  write_records_and_crash(400);
  size_t report_count = 0;
  for (const JournalHeader& header : headers) {
    ASSERT_TRUE(simulator.run(area.write_header(header)));
    const auto image = disk.create_crash_image(PowerLossMode::kKeepAll);
    if (simulator.run(replay_journals(*image, 0))) {
      ASSERT_EQ(image->read_immediately(get_block_address(0), kBlockBytes), make_block(version));
    } else {
      ++report_count;
      expect_salvage_without_loss();
    }
  }
  EXPECT_GT(report_count, headers.size() / 2);
}

TEST_F(ReleasedRecordTest, HeaderOfAnEarlierJournalIsReported) {
  write_records_and_crash(400);
  ASSERT_TRUE(simulator.run(area.write_header({.journal_id = headers[0].journal_id - 1000})));
  disk.write_immediately(kBlockBytes, Bytes(kBlockBytes, 1));  // No view shows the node as absent.
  EXPECT_THAT(replay(0).error().message, testing::HasSubstr("is stale"));
  expect_salvage_without_loss();
}

TEST_F(ReleasedRecordTest, ErasedHeaderIsRepairedWithoutLoss) {
  write_records_and_crash(400);
  disk.write_immediately(superblock.get_journal_header_address(0), Bytes(kSectorBytes));
  expect_salvage_without_loss();
}

TEST_F(ReleasedRecordTest, RecordsAndCloseWaitForAReleaseInFlight) {
  const auto is_release = [this](const GatedDevice::Write& write) {
    return write.durability == Durability::kVolatile && write.offset >= area.get_ring_address(0) &&
           write.offset < area.get_ring_address(0) + kRingBytes;
  };
  device.block_writes(is_release);
  while (simulator.run(run_with_timeout(journal->wait_until_durable(append_record()), 1s))) {
    ASSERT_LT(version * kBlocksPerRecord * kBlockBytes, kRingBytes);
  }
  device.unblock_writes();
  simulator.run(journal->wait_until_durable(journal->get_appended_sequence()));
  simulator.run_for(1s);
  device.block_writes(is_release);
  for (int index = 0; index < 80; ++index) {
    simulator.run(journal->wait_until_durable(append_record()));
  }
  EXPECT_FALSE(simulator.run(run_with_timeout(journal->close(), 10s)));
  device.unblock_writes();
  EXPECT_TRUE(simulator.run(run_with_timeout(journal->close(), 1s)));
}

}  // namespace
}  // namespace tandemfs
