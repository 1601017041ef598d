#include <gmock/gmock.h>

#include "format/journal_format.h"
#include "unit/journal/gated_device.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// The parameter selects live replay of slot 0 or full replay.
class ReplayTest : public testing::TestWithParam<bool>, public TestVolume {
 protected:
  Status crash_and_replay() {
    journal.reset();
    return replay(GetParam() ? std::optional<uint32_t>(0) : std::nullopt);
  }

  PageUpdate make_chunk_header(uint64_t chunk, ChunkKind kind, uint64_t version_floor) const {
    ChunkHeaderPage header;
    header.kind = kind;
    header.version_floor = version_floor;
    return seal_update(superblock.get_chunk_address(chunk), version_floor + 1, header.encode());
  }

  // Each record is one sector.
  void commit_inode_versions(uint64_t first_version, uint64_t count) {
    for (uint64_t version = first_version; version < first_version + count; ++version) {
      commit(*journal, {make_inode(inode, version, 0)});
    }
  }

  void erase_both_copies(uint64_t position, uint64_t length) {
    disk.write_immediately(ring + position, Bytes(length));
    disk.write_immediately(mirror + position, Bytes(length));
  }

  void expect_reported_damage() {
    const Status status = crash_and_replay();
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, HasSubstr("the header states that it was durable"));
  }

  // The record holds version `version` of `inode`, and `block_count` blocks with that pattern.
  void commit_blocks(uint64_t version, uint64_t block_count) {
    std::vector<DataUpdate> data;
    data.reserve(block_count);
    for (uint64_t index = 0; index < block_count; ++index) {
      const uint64_t address =
          get_unit_address(kDataChunk + index / 15, ChunkKind::kData, index % 15);
      data.push_back(make_data(inode, 7, address, version));
    }
    commit(*journal, {make_inode(inode, version, 7)}, data);
  }

  std::unique_ptr<Journal> journal = open_journal(0);
  const uint64_t page = get_page_address(0);
  const uint64_t inode = get_inode_address(0);
  const uint64_t block = get_block_address(0);
  const uint64_t ring = superblock.get_journal_ring_offset(0);
  const uint64_t mirror = ring + superblock.journal_bytes / 2;
};

INSTANTIATE_TEST_SUITE_P(Modes, ReplayTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Live" : "Full"; });

TEST_P(ReplayTest, WritesTheLatestContentDurablyAndClosesTheJournal) {
  const uint64_t journal_id = journal->get_id();
  commit(*journal, {make_inode(inode, 2, 7), make_page(page, 2)}, {make_data(inode, 7, block, 1)});
  commit(*journal, {make_inode(inode, 3, 7)}, {make_data(inode, 7, block, 2)});
  journal->append(std::array{make_page(page, 4)}, {});
  ASSERT_TRUE(crash_and_replay());
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_TRUE(is_at_home(make_page(page, 2)));
  EXPECT_TRUE(is_at_home(make_inode(inode, 3, 7)));
  EXPECT_TRUE(has_block(block, 2));
  EXPECT_EQ(read_outcome(0).value().journal_id, journal_id);
  EXPECT_EQ(read_outcome(0).value().last_sequence, 2);

  const uint64_t write_count = disk.get_statistics().write_count;
  ASSERT_TRUE(crash_and_replay());
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
}

TEST_P(ReplayTest, KeepsANewerPageAndRepairsATornOne) {
  const uint64_t torn_page = get_page_address(1);
  commit(*journal, {make_page(page, 2), make_page(torn_page, 2)});
  store_page(make_page(page, 3));
  store_page(make_page(torn_page, 2));
  flip_bit(torn_page + kBlockBytes - 1);
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_page(page, 3)));
  EXPECT_TRUE(is_at_home(make_page(torn_page, 2)));
}

TEST_P(ReplayTest, DoesNotWriteAPageOverDataInAConvertedChunk) {
  commit(*journal, {make_page(page, 2)});
  store_page(make_chunk_header(kPageChunk, ChunkKind::kData, 5));
  disk.write_immediately(page, make_block(9));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(has_block(page, 9));
}

TEST_P(ReplayTest, SkipsInodeAndDataFromAnEarlierUseOfTheChunk) {
  commit(*journal, {make_inode(inode, 5, 7)}, {make_data(inode, 7, block, 1)});
  store_page(make_chunk_header(kInodeChunk, ChunkKind::kInodes, 5));
  disk.write_immediately(block, make_block(9));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_FALSE(is_at_home(make_inode(inode, 5, 7)));
  EXPECT_TRUE(has_block(block, 9));
}

TEST_P(ReplayTest, UsesAChunkHeaderThatIsOnlyInTheJournal) {
  const uint64_t new_page = get_unit_address(5, ChunkKind::kPages, 0);
  commit(*journal, {make_chunk_header(5, ChunkKind::kPages, 5)});
  commit(*journal, {make_page(new_page, 7)});
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_page(new_page, 7)));
}

TEST_P(ReplayTest, SkipsDataOfAFreedInodeOrAnEarlierEpoch) {
  const uint64_t other_inode = get_inode_address(1);
  const uint64_t other_block = get_block_address(1);
  commit(*journal, {make_inode(inode, 2, 7), make_inode(other_inode, 2, 8)},
         {make_data(inode, 7, block, 1), make_data(other_inode, 8, other_block, 1)});
  commit(*journal, {seal_update(inode, 3, encode_empty_page(PageType::kFreedInode)),
                    make_inode(other_inode, 3, 9)});
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(has_block(block, 0));
  EXPECT_TRUE(has_block(other_block, 0));
}

TEST_P(ReplayTest, InodeAtHomeImpliesDataAtHomeOnlyInLiveReplay) {
  commit(*journal, {make_inode(inode, 2, 7)}, {make_data(inode, 7, block, 1)});
  store_page(make_inode(inode, 2, 7));
  disk.write_immediately(block, make_block(9));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(has_block(block, GetParam() ? 9 : 1));
}

TEST_P(ReplayTest, OldRecordsDoNotContinueANewJournal) {
  commit_inode_versions(10, 5);
  ASSERT_TRUE(crash_and_replay());
  journal = open_journal(0);
  commit_inode_versions(20, 2);
  ASSERT_TRUE(crash_and_replay());
  EXPECT_EQ(read_outcome(0).value().last_sequence, 2);
}

TEST_P(ReplayTest, StopsAtAMissingRecordThatWasNeverDurable) {
  ASSERT_TRUE(crash_and_replay());
  GatedDevice device(disk);
  journal = simulator.run(Journal::open(device, superblock, 0, {})).value();
  device.block_writes([&](const auto& write) {
    return write.offset == ring + kSectorBytes || write.offset == mirror + kSectorBytes;
  });
  for (uint64_t version = 2; version < 6; ++version) {
    journal->append(std::array{make_inode(inode, version, 0)}, {});
    simulator.run_for(30ms);
  }
  const uint64_t discarded_count = get_counter("replay.discarded_records");
  ASSERT_TRUE(crash_and_replay());
  EXPECT_EQ(get_counter("replay.discarded_records"), discarded_count + 2);
  EXPECT_EQ(read_outcome(0).value().last_sequence, 1);
  EXPECT_TRUE(is_at_home(make_inode(inode, 2, 0)));
}

TEST_P(ReplayTest, FailsWithoutWritingIfADurableRecordIsDamaged) {
  const uint64_t header_address = superblock.get_journal_header_address(0);
  const Bytes initial_header = disk.read_immediately(header_address, kSectorBytes);
  commit_inode_versions(2, 4);
  disk.lose_power(PowerLossMode::kDropAll);
  disk.write_immediately(header_address, initial_header);  // It states no record.
  const uint64_t write_count = disk.get_statistics().write_count;
  for (const uint64_t offset : {offsetof(RecordHeader, record_bytes), sizeof(RecordHeader) + 50}) {
    const auto flip_bits = [&] {
      for (const uint64_t start : {ring, mirror}) {
        flip_bit(start + kSectorBytes + offset);
        flip_bit(start + kSectorBytes + offset + 1);
      }
    };
    flip_bits();
    EXPECT_THAT(crash_and_replay().error().message,
                HasSubstr("slot 0 is corrupt: record 3 states that it was durable"));
    flip_bits();
  }
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
  EXPECT_TRUE(crash_and_replay());
}

TEST_P(ReplayTest, CorrectsAFlippedBitAnywhereInTheLastRecord) {
  commit(*journal, {make_inode(inode, 2, 7)}, {make_data(inode, 7, block, 1)});
  const Bytes volume = disk.read_immediately(0, block + kBlockBytes);
  const uint64_t length =
      decode_record_header(ByteSpan(volume).subspan(ring), journal->get_id())->record_bytes;
  for (uint64_t offset = 0; offset < length;
       offset += offset < 64 || offset + 128 > length ? 1 : 97) {
    disk.write_immediately(0, volume);
    flip_bit(ring + offset);
    ASSERT_TRUE(crash_and_replay());
    ASSERT_TRUE(is_at_home(make_inode(inode, 2, 7)) && has_block(block, 1)) << "byte " << offset;
  }
}

TEST_P(ReplayTest, FailsInsteadOfUndoingAnErasedLastRecordThatIsAtHome) {
  commit(*journal, {make_inode(inode, 2, 7)}, {make_data(inode, 7, block, 1)});
  commit(*journal, {make_inode(inode, 3, 7)}, {make_data(inode, 7, block, 2)});
  simulator.run_for(500ms);
  erase_both_copies(journal->copy_tail().last_durable_position, kBlockBytes);
  expect_reported_damage();
  EXPECT_TRUE(has_block(block, 2));
}

TEST_P(ReplayTest, CorrectsALastRecordThatIsErasedAsSoonAsItIsAcknowledged) {
  commit_inode_versions(2, 1);
  disk.write_immediately(ring, Bytes(kSectorBytes));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_inode(inode, 2, 0)));
}

// The records wrap, and one crosses the middle of the ring, where its mirror wraps.
TEST_P(ReplayTest, CorrectsAnyOneBlockThatIsErasedOrUnreadableAfterAPowerLoss) {
  for (uint64_t version = 2; version < 32; ++version) {
    commit_blocks(version, 2);
    const auto image = disk.create_crash_image(PowerLossMode::kDropAll);
    for (uint64_t address = ring; address < ring + superblock.journal_bytes;
         address += kBlockBytes) {
      for (const bool is_unreadable : {false, true}) {
        const auto damaged = image->create_crash_image();
        damaged->write_immediately(address, Bytes(kBlockBytes));
        damaged->set_failing_read_range(address, is_unreadable ? address + kBlockBytes : 0);
        ASSERT_TRUE(simulator.run(replay_journals(*damaged, std::nullopt))) << address - ring;
        ASSERT_EQ(damaged->read_immediately(block, kBlockBytes), make_block(version));
        ASSERT_EQ(simulator.run(Journal::read_outcome(*damaged, superblock, 0))->last_sequence,
                  version - 1);
      }
    }
  }
}

TEST_P(ReplayTest, NodeAcceptsAVolumeWithOneCopyOfItsLastRecord) {
  commit_inode_versions(2, 1);
  const JournalTail tail = std::exchange(journal, nullptr)->copy_tail();
  const JournalArea area(disk, superblock, 0);
  disk.set_failing_read_range(ring, ring + kBlockBytes);
  EXPECT_TRUE(simulator.run(verify_journal_tail(area, tail)));
  disk.set_failing_read_range(0, 0);
  disk.write_immediately(ring, Bytes(kSectorBytes));
  EXPECT_TRUE(simulator.run(verify_journal_tail(area, tail)));
  disk.write_immediately(mirror, Bytes(kSectorBytes));
  EXPECT_EQ(simulator.run(verify_journal_tail(area, tail)).error().code, EUCLEAN);
}

TEST_P(ReplayTest, FailsIfAnUnmirroredLastRecordIsErasedAfterAPowerLoss) {
  commit_blocks(2, 23);
  disk.lose_power(PowerLossMode::kDropAll);
  disk.write_immediately(ring, Bytes(kSectorBytes));
  expect_reported_damage();
}

TEST_P(ReplayTest, AppliesRecordsOfAnySizeAndCorrectsAFlippedBitInAnUnmirroredOne) {
  for (const uint64_t block_count : {1, 11, 12, 1, 23, 16, 1, 23}) {
    commit_blocks(journal->get_durable_sequence() + 2, block_count);
  }
  const uint64_t position = journal->copy_tail().last_durable_position + kBlockBytes;
  flip_bit(ring + position % superblock.journal_bytes);
  disk.lose_power(PowerLossMode::kDropAll);
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(has_block(block, 9));
}

TEST_P(ReplayTest, FailsIfTheOnlyCopyOfAPartlyReplayedRecordIsErased) {
  commit_blocks(2, 1);
  journal.reset();
  disk.write_immediately(mirror, Bytes(kSectorBytes));  // As after a torn write.
  GatedDevice device(disk);
  device.block_writes([&](const auto& write) { return write.offset == inode; });
  ASSERT_FALSE(simulator.run(run_with_timeout(replay_journals(device, 0), 1s)));
  ASSERT_TRUE(has_block(block, 2));
  disk.write_immediately(ring, Bytes(kSectorBytes));
  expect_reported_damage();
}

// The header then names a record that later ones have overwritten.
TEST_P(ReplayTest, LostHeaderWritesAreHarmlessOrReported) {
  const uint64_t header_address = superblock.get_journal_header_address(0);
  std::set<Bytes> headers;
  for (uint64_t version = 2; version < 60; ++version) {
    commit_blocks(version, 1 + version % 5);
    headers.insert(disk.read_immediately(header_address, kSectorBytes));
    const auto image = disk.create_crash_image(PowerLossMode::kDropAll);
    for (const Bytes& header : headers) {
      const auto damaged = image->create_crash_image();
      damaged->write_immediately(header_address, header);
      if (simulator.run(replay_journals(*damaged, std::nullopt))) {
        ASSERT_EQ(damaged->read_immediately(block, kBlockBytes), make_block(version));
      }
    }
  }
  EXPECT_GT(headers.size(), 10);
}

// Such a journal has one copy of each record, and may fill its ring.
TEST_P(ReplayTest, ReplaysAFullRingOfAnEarlierFormat) {
  const uint64_t journal_id = std::exchange(journal, nullptr)->get_id();
  const JournalArea area(disk, superblock, 0);
  ASSERT_TRUE(
      simulator.run(area.write_header({.journal_id = journal_id, .state = JournalState::kOpen})));
  const uint64_t record_count = superblock.journal_bytes / kSectorBytes;
  for (uint64_t index = 0; index < record_count; ++index) {
    const PageUpdate update = make_inode(inode, index + 2, 0);
    disk.write_immediately(ring + index * kSectorBytes, encode_record(journal_id, index + 1, index,
                                                                      {.images = {*update.image}}));
  }
  disk.set_failing_read_range(ring + superblock.journal_bytes - 1, ring + superblock.journal_bytes);
  EXPECT_FALSE(crash_and_replay());
  disk.set_failing_read_range(0, 0);
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_inode(inode, record_count + 1, 0)));
}

TEST_P(ReplayTest, FailsOnACorruptJournalHeader) {
  commit(*journal, {make_page(page, 2)});
  flip_bit(superblock.get_journal_header_address(0) + 300);
  flip_bit(superblock.get_journal_header_address(0) + 301);
  EXPECT_THAT(crash_and_replay().error().message, HasSubstr("journal header of slot 0 at 0x10000"));
}

TEST_P(ReplayTest, QuarantinesThePagesBehindACorruptChunkHeader) {
  commit(*journal, {make_page(page, 2)});
  flip_bit(superblock.get_chunk_address(kPageChunk));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_EQ(disk.read_immediately(page, kBlockBytes), Bytes(kBlockBytes));
  const std::vector<QuarantinedPage> pages = read_quarantined_pages();
  ASSERT_EQ(pages.size(), 1);
  EXPECT_TRUE(std::ranges::equal(pages[0].changes.back(), *make_page(page, 2).image));
}

TEST_P(ReplayTest, NeedsNoChunkHeaderForPagesThatAreAtHome) {
  commit(*journal, {make_page(page, 2)});
  store_page(make_page(page, 3));
  flip_bit(superblock.get_chunk_address(kPageChunk));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_TRUE(is_at_home(make_page(page, 3)));
  EXPECT_TRUE(read_quarantined_pages().empty());
}

TEST_P(ReplayTest, ReplacesAnOlderInodeBehindACorruptChunkHeader) {
  store_page(make_inode(inode, 2, 0));
  commit_blocks(/*version=*/3, /*block_count=*/1);
  flip_bit(superblock.get_chunk_address(kInodeChunk));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_EQ(get_page_header(disk.read_immediately(inode, kSectorBytes)).version, 3);
  EXPECT_TRUE(has_block(get_block_address(0), 3));
  EXPECT_TRUE(read_quarantined_pages().empty());
}

TEST_P(ReplayTest, OnlyLiveReplayWritesATombstoneBehindACorruptChunkHeader) {
  store_page(make_inode(inode, 2, 0));
  const PageUpdate tombstone = seal_update(inode, 3, encode_empty_page(PageType::kFreedInode));
  commit(*journal, {tombstone});
  flip_bit(superblock.get_chunk_address(kInodeChunk));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_EQ(is_at_home(tombstone), GetParam());
  EXPECT_EQ(is_readable(tombstone), GetParam());
  EXPECT_EQ(read_quarantined_pages().size(), GetParam() ? 0 : 1);
}

TEST_P(ReplayTest, FullReplayDropsNoDataOfAnInodeBehindACorruptChunkHeader) {
  commit(*journal, {make_inode(inode, 2, 7)}, {make_data(inode, 7, get_block_address(0), 1)});
  store_page(make_inode(inode, 2, 7));
  flip_bit(superblock.get_chunk_address(kInodeChunk));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_EQ(has_block(get_block_address(0), 1), !GetParam());
}

TEST_P(ReplayTest, QuarantinesTheDataOfANewInodeBehindACorruptChunkHeader) {
  commit(*journal, {make_inode(inode, 2, 7)}, {make_data(inode, 7, get_block_address(0), 1)});
  flip_bit(superblock.get_chunk_address(kInodeChunk));
  ASSERT_TRUE(crash_and_replay());
  EXPECT_FALSE(has_block(get_block_address(0), 1));
  const std::vector<QuarantinedPage> pages = read_quarantined_pages();
  ASSERT_EQ(pages.size(), 1);
  ASSERT_EQ(pages[0].blocks.size(), 1);
  EXPECT_EQ(pages[0].blocks[0].content, make_block(1));
}

TEST_P(ReplayTest, RefusesAnImageAddressedToTheSuperblock) {
  commit(*journal, {make_page(0, 2)});
  EXPECT_THAT(crash_and_replay().error().message, HasSubstr("is malformed"));
  EXPECT_TRUE(simulator.run(read_superblock(disk)));
}

TEST(LargeReplayTest, ReadsRecordsAcrossReadAheadBoundariesAndTheWrap) {
  TestVolume volume(
      1, {.slot_count = 1, .journal_bytes = 32 * kMebibyte, .chunk_bytes = 256 * kKibibyte},
      96 * kMebibyte);
  GatedDevice device(volume.disk);
  auto journal = volume.simulator.run(Journal::open(device, volume.superblock, 0, {})).value();
  const uint64_t inode = volume.get_inode_address(0);
  // 200 records of 200 KiB. The last 50 stay in the ring only.
  for (uint64_t version = 2; version < 202; ++version) {
    if (version == 152) {
      volume.simulator.run_for(6s);
      device.block_writes(
          [&](const auto& write) { return write.offset >= volume.superblock.chunks_offset; });
    }
    std::vector<DataUpdate> data;
    data.reserve(50);
    for (uint64_t index = 0; index < 50; ++index) {
      const uint64_t address = volume.get_unit_address(version, ChunkKind::kData, index);
      data.push_back(TestVolume::make_data(inode, 7, address, address));
    }
    volume.commit(*journal, {volume.make_inode(inode, version, 7)}, data);
  }
  journal.reset();
  ASSERT_TRUE(volume.replay(0));
  EXPECT_EQ(volume.read_outcome(0).value().last_sequence, 200);
  for (uint64_t chunk = 2; chunk < 202; ++chunk) {
    for (uint64_t index = 0; index < 50; ++index) {
      const uint64_t address = volume.get_unit_address(chunk, ChunkKind::kData, index);
      ASSERT_TRUE(volume.has_block(address, address));
    }
  }
}

}  // namespace
}  // namespace tandemfs
