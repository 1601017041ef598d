#include <gtest/gtest.h>

#include "format/page_delta.h"
#include "unit/journal/gated_device.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using Write = GatedDevice::Write;

bool is_durable_write(const Write& write) { return write.durability == Durability::kDurable; }
// The tests use slot 0.
bool is_header_write(const Write& write) { return write.offset == 64 * kKibibyte; }
bool is_home_write(const Write& write) {
  return write.durability == Durability::kVolatile && !is_header_write(write);
}

class JournalTest : public testing::Test, public TestVolume {
 protected:
  void SetUp() override {
    journal = simulator.run(Journal::open(device, superblock, 0, {})).value();
    device.take_writes();
  }

  // Cancels `task` and returns false if it has not finished after `timeout`.
  bool run_within(Task<> task, Duration timeout) {
    return simulator.run(run_with_timeout(std::move(task), timeout)).has_value();
  }

  Task<> commit_page(PageUpdate update) {
    co_await journal->wait_until_durable(journal->append(std::array{std::move(update)}, {}));
  }

  void append_blocks(uint64_t version, uint64_t block_count) {
    std::vector<DataUpdate> data;
    data.reserve(block_count);
    for (uint64_t index = 0; index < block_count; ++index) {
      data.push_back(make_data(inode, 7, get_block_address(index), version));
    }
    journal->append(std::array{make_inode(inode, version, 7)}, data);
  }

  GatedDevice device{disk};
  std::unique_ptr<Journal> journal;
  const uint64_t page = get_page_address(0);
  const uint64_t inode = get_inode_address(0);
  const uint64_t block = get_block_address(0);
  const uint64_t ring = superblock.get_journal_ring_offset(0);
  const uint64_t mirror = ring + superblock.journal_bytes / 2;
};

TEST_F(JournalTest, CommitIsOneMirroredWriteAndNoFlush) {
  const uint64_t flush_count = disk.get_statistics().flush_count;
  commit(*journal, {make_inode(inode, 2, 7), make_page(page, 2)}, {make_data(inode, 7, block, 1)});
  const auto writes = device.take_writes();
  ASSERT_EQ(writes.size(), 2);
  EXPECT_TRUE(std::ranges::all_of(writes, is_durable_write));
  EXPECT_EQ(std::min(writes[0].offset, writes[1].offset), ring);
  EXPECT_EQ(std::max(writes[0].offset, writes[1].offset), mirror);
  EXPECT_EQ(disk.get_statistics().flush_count, flush_count);
  EXPECT_EQ(journal->get_durable_sequence(), 1);
}

TEST_F(JournalTest, ReadyCoroutinesShareARecordWithOneImageForEachPage) {
  for (uint64_t version = 2; version < 12; ++version) {
    simulator.get_main_process().spawn(commit_page(make_page(page, version)));
  }
  simulator.run_for(10ms);
  EXPECT_EQ(journal->get_durable_sequence(), 1);
  const auto writes = device.take_writes();
  ASSERT_EQ(writes.size(), 2);
  EXPECT_LT(writes[0].length, kBlockBytes);
  EXPECT_EQ(writes[1].length, writes[0].length);
}

TEST_F(JournalTest, SmallChangeOfAPageTakesOneSectorOfTheRing) {
  PageUpdate update = make_page(page, 2);
  commit(*journal, {update});
  simulator.run(journal->write_home(page));
  device.take_writes();
  DirectoryPage changed = DirectoryPage::decode(*update.image).value();
  changed.items[1000] ^= 1;
  update = {page, seal_update(page, 3, changed.encode()).image, update.image};
  commit(*journal, {update});
  EXPECT_EQ(device.take_writes().at(0).length, kSectorBytes);
  simulator.run(journal->write_home(page));
  EXPECT_TRUE(is_at_home(update));
}

TEST_F(JournalTest, ColdDirectoryPageGoesHomeWholeAndIsJournaledAsADelta) {
  PageUpdate update = make_page(page, 2);
  commit(*journal, {update});
  simulator.run(journal->write_home(page));
  const auto write_changed_page = [&](std::chrono::nanoseconds idle_time) {
    device.take_writes();
    DirectoryPage changed = DirectoryPage::decode(*update.image).value();
    changed.items[1000] ^= 1;
    changed.contention_time_ns += idle_time.count();
    const uint64_t version = get_page_header(*update.image).version + 1;
    update = {page, seal_update(page, version, changed.encode()).image, update.image};
    commit(*journal, {update});
    EXPECT_EQ(device.take_writes().at(0).length, kSectorBytes);
    simulator.run(journal->write_home(page));
    EXPECT_TRUE(is_at_home(update));
    return device.take_written_sectors();
  };
  EXPECT_EQ(write_changed_page(1s), 0b101);
  EXPECT_EQ(write_changed_page(3s), kAllSectors);
}

TEST_F(JournalTest, ReplayQuarantinesAPageThatIsOlderThanTheBaseOfItsDelta) {
  store_page(make_page(page, 2));
  PageUpdate update = make_page(page, 3);
  update = {page, seal_update(page, 4, Bytes(update.image->begin(), update.image->end())).image,
            update.image};
  commit(*journal, {update});
  journal.reset();
  ASSERT_TRUE(replay(0));
  EXPECT_FALSE(is_readable(update));
  const std::vector<QuarantinedPage> pages = read_quarantined_pages();
  ASSERT_EQ(pages.size(), 1);
  ASSERT_EQ(pages[0].changes.size(), 2);
  EXPECT_TRUE(std::ranges::equal(pages[0].changes[0], *make_page(page, 2).image));
  EXPECT_EQ(get_base_version(pages[0].changes[1]), 3);
}

TEST_F(JournalTest, QuarantinedDeltaHasTheEffectOfAllItsRecords) {
  const PageUpdate first = make_page(page, 2);
  PageUpdate last = first;
  for (uint64_t version = 3; version < 7; ++version) {
    last = change_page(last.image, version);
    commit(*journal, {last});
  }
  journal.reset();
  disk.write_immediately(page, Bytes(kBlockBytes));
  ASSERT_TRUE(replay(0));
  const std::vector<QuarantinedPage> pages = read_quarantined_pages();
  ASSERT_EQ(pages.size(), 1);
  ASSERT_EQ(pages[0].changes.size(), 1);
  std::array<uint8_t, kBlockBytes> block{};
  std::ranges::copy(*first.image, block.begin());
  apply_delta(pages[0].changes[0], block);
  EXPECT_TRUE(std::ranges::equal(block, pad_image(*last.image)));
}

TEST_F(JournalTest, NewBlockGoesHomeOnlyWithItsRecordUnlessEarlierContentIsPending) {
  const auto commit_new_block = [&](uint64_t version) {
    DataUpdate update = make_data(inode, 7, block, version);
    update.is_new = true;
    commit(*journal, {make_inode(inode, version, 7)}, {update});
  };
  commit_new_block(2);
  EXPECT_TRUE(has_block(block, 2));
  simulator.run(journal->write_home(inode));
  EXPECT_EQ(std::ranges::count(device.take_writes(), block, &Write::offset), 1);

  commit(*journal, {make_inode(inode, 3, 7)}, {make_data(inode, 7, block, 3)});
  commit_new_block(4);
  EXPECT_TRUE(has_block(block, 2));
  simulator.run(journal->write_home(inode));
  EXPECT_TRUE(has_block(block, 4));
}

TEST_F(JournalTest, RecordWithoutWaiterIsCommittedAfterCommitDelay) {
  journal->append(std::array{make_page(page, 2)}, {});
  simulator.run_for(19ms);
  EXPECT_TRUE(device.take_writes().empty());
  simulator.run_for(10ms);
  EXPECT_EQ(journal->get_durable_sequence(), 1);
}

TEST_F(JournalTest, RecordsInFlightAreBoundedAndBecomeDurableInOrder) {
  device.block_writes(
      [&](const Write& write) { return write.offset == superblock.get_journal_ring_offset(0); });
  for (uint64_t version = 2; version < 42; ++version) {
    EXPECT_FALSE(run_within(commit_page(make_inode(inode, version, 0)), 1ms));
  }
  EXPECT_EQ(device.take_writes().size(), 2 * 16);
  EXPECT_EQ(journal->get_appended_sequence(), 17);
  EXPECT_EQ(journal->get_durable_sequence(), 0);
  device.unblock_writes();
  simulator.run_for(15ms);
  EXPECT_EQ(journal->get_durable_sequence(), 17);
}

TEST_F(JournalTest, RecordsWaitForMoreTransactionsOnlyWhileWritesQueue) {
  uint64_t version = 2;
  const auto commit_with_latency = [&](Duration latency, int count) {
    disk.set_latency({latency, latency, /*spike_probability=*/0});
    for (int index = 0; index < count; ++index) {
      simulator.run(commit_page(make_inode(inode, version++, 0)));
    }
  };
  // Starts three transactions, 500 us apart.
  const auto count_records = [&] {
    const uint64_t sequence = journal->get_appended_sequence();
    for (int index = 0; index < 3; ++index) {
      simulator.get_main_process().spawn(commit_page(make_inode(inode, version++, 0)));
      simulator.run_for(500us);
    }
    simulator.run_for(19ms);
    EXPECT_EQ(journal->get_durable_sequence(), journal->get_appended_sequence());
    return journal->get_appended_sequence() - sequence;
  };
  commit_with_latency(2ms, 8);
  EXPECT_EQ(count_records(), 3);
  commit_with_latency(6ms, 3);
  EXPECT_EQ(count_records(), 3) << "a few slow writes are no queue";
  EXPECT_EQ(count_records(), 1);
  commit_with_latency(2ms, 1);
  EXPECT_EQ(count_records(), 3);
}

TEST_F(JournalTest, NothingGoesHomeBeforeItsRecordIsDurable) {
  device.block_writes(is_durable_write);
  journal->append(std::array{make_page(page, 2)}, {});
  EXPECT_FALSE(run_within(journal->write_home(page), 10s));
  EXPECT_TRUE(std::ranges::none_of(device.take_writes(), is_home_write));
}

TEST_F(JournalTest, RecordIsNotAcknowledgedOrSentHomeBeforeItsMirrorIsDurable) {
  device.block_writes([&](const Write& write) { return write.offset == mirror; });
  EXPECT_FALSE(run_within(commit_page(make_page(page, 2)), 10s));
  EXPECT_TRUE(std::ranges::none_of(device.take_writes(), is_home_write));
  device.unblock_writes();
  EXPECT_TRUE(run_within(journal->wait_until_durable(1), 10ms));
}

TEST_F(JournalTest, CommitDoesNotWaitForAHeaderInFlight) {
  device.block_writes(is_header_write);
  commit(*journal, {make_page(page, 2)});
  simulator.run_for(6s);
  EXPECT_EQ(std::ranges::count_if(device.take_writes(), is_header_write), 1);
  EXPECT_TRUE(run_within(commit_page(make_page(page, 3)), 10ms));
}

TEST_F(JournalTest, SteadyCommitsWriteNoHeader) {
  for (uint64_t version = 2; version < 22; ++version) {
    commit(*journal, {make_inode(inode, version, 0)});
    simulator.run_for(50ms);
  }
  EXPECT_TRUE(std::ranges::none_of(device.take_writes(), is_header_write));
}

TEST_F(JournalTest, UnmirroredRecordIsNotAcknowledgedOrSentHomeBeforeTheHeaderStatesIt) {
  device.block_writes(is_header_write);
  append_blocks(/*version=*/2, /*block_count=*/15);
  EXPECT_FALSE(run_within(journal->wait_until_durable(1), 10s));
  EXPECT_TRUE(std::ranges::none_of(device.take_writes(), is_home_write));
  device.unblock_writes();
  EXPECT_TRUE(run_within(journal->wait_until_durable(1), 10ms));
}

TEST_F(JournalTest, InodeWaitsForDataThatAnotherCallerIsWriting) {
  device.block_writes([&](const Write& write) { return write.offset == block; });
  commit(*journal, {make_inode(inode, 2, 7)}, {make_data(inode, 7, block, 1)});
  EXPECT_FALSE(run_within(journal->write_all_home(), 1s));
  const PageUpdate latest = make_inode(inode, 3, 7);
  commit(*journal, {latest});
  EXPECT_FALSE(run_within(journal->write_home(inode), 10s));
  EXPECT_EQ(std::ranges::count_if(device.take_writes(), is_home_write), 1);
  EXPECT_EQ(*journal->find_dirty(inode, block), make_block(1));
  EXPECT_EQ(journal->find_dirty(inode, inode), latest.image);
  EXPECT_EQ(journal->get_dirty_sequence(inode), 2);

  device.unblock_writes();
  simulator.run(journal->write_home(inode));
  EXPECT_TRUE(has_block(block, 1));
  EXPECT_TRUE(is_at_home(latest));
  EXPECT_EQ(journal->find_dirty(inode, block), nullptr);
  EXPECT_EQ(journal->find_dirty(inode, inode), nullptr);
  EXPECT_EQ(journal->get_dirty_sequence(inode), 0);
}

TEST_F(JournalTest, WriteHomeDoesNotWaitForOtherOwners) {
  device.block_writes([&](const Write& write) { return write.offset == page; });
  commit(*journal, {make_page(page, 2)});
  simulator.run_for(1s);
  journal->append(std::array{make_inode(inode, 3, 0)}, {});
  EXPECT_TRUE(run_within(journal->write_home(inode), 15ms));
  EXPECT_TRUE(is_at_home(make_inode(inode, 3, 0)));
}

// As for the bucket of a temporary file, which its create and then its rename change.
TEST_F(JournalTest, ExpeditedPageGoesHomeOnceAndInItsLastVersion) {
  commit(*journal, {make_page(page, 2)});
  const uint64_t sequence = journal->append(std::array{make_page(page, 3)}, {});
  journal->write_home_with_next_record(page);
  simulator.run(journal->wait_until_durable(sequence));
  commit(*journal, {make_inode(inode, 4, 0)});
  simulator.run_for(10ms);
  EXPECT_TRUE(is_at_home(make_page(page, 3)));
  EXPECT_EQ(journal->get_dirty_sequence(page), 0);
  EXPECT_EQ(std::ranges::count_if(device.take_writes(), is_home_write), 1);
}

TEST_F(JournalTest, CheckpointWritesTheDurableImageBehindAnUndurableOne) {
  commit(*journal, {make_page(page, 2)});
  device.block_writes([&](const Write& write) {
    return is_durable_write(write) && write.offset != superblock.get_journal_header_address(0);
  });
  journal->append(std::array{make_page(page, 3)}, {});
  const uint64_t checkpoint_count = get_counter("journal.checkpoints");
  simulator.run_for(6s);
  EXPECT_EQ(get_counter("journal.checkpoints"), checkpoint_count + 1);
  EXPECT_EQ(*journal->find_dirty(page, page), *make_page(page, 3).image);
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_TRUE(is_at_home(make_page(page, 2)));
}

TEST_F(JournalTest, BackgroundWriteMergesAdjacentPagesAndDoesNotFlush) {
  const uint64_t flush_count = disk.get_statistics().flush_count;
  for (uint64_t index = 0; index < 10; ++index) {
    commit(*journal, {make_inode(get_inode_address(index), 2, 0)});
  }
  device.take_writes();
  simulator.run_for(300ms);
  auto writes = device.take_writes();
  EXPECT_TRUE(std::ranges::none_of(writes, is_durable_write));
  std::erase_if(writes, is_header_write);
  ASSERT_EQ(writes.size(), 1);
  EXPECT_EQ(writes[0].offset, inode);
  EXPECT_EQ(writes[0].length, 10 * kSectorBytes);
  EXPECT_EQ(disk.get_statistics().flush_count, flush_count);
}

TEST_F(JournalTest, IdleJournalDoesNoIo) {
  commit(*journal, {make_page(page, 2)});
  simulator.run_for(6s);
  const SimulatedDisk::Statistics before = disk.get_statistics();
  simulator.run_for(1h);
  EXPECT_EQ(disk.get_statistics().write_count, before.write_count);
  EXPECT_EQ(disk.get_statistics().flush_count, before.flush_count);
}

TEST_F(JournalTest, FullRingHoldsRecordsUntilACheckpointCompletes) {
  device.block_writes(is_home_write);
  // Each transaction is almost half the ring.
  for (uint64_t version = 2; version < 12; ++version) {
    append_blocks(version, /*block_count=*/15);
  }
  EXPECT_FALSE(run_within(journal->wait_for_capacity(), 10s));
  EXPECT_EQ(journal->get_durable_sequence(), 1);
  device.unblock_writes();
  EXPECT_TRUE(run_within(journal->wait_for_capacity(), 1s));
  EXPECT_TRUE(run_within(journal->write_all_home(), 1s));
  EXPECT_TRUE(has_block(get_block_address(14), 11));
}

TEST_F(JournalTest, RecordThatWouldOverwriteAMirrorStartsACheckpointAndWaitsForIt) {
  device.block_writes(is_home_write);
  commit(*journal, {make_inode(inode, 2, 7)}, {make_data(inode, 7, block, 1)});
  append_blocks(/*version=*/3, /*block_count=*/15);
  EXPECT_FALSE(run_within(journal->wait_until_durable(2), 1s));
  device.unblock_writes();
  EXPECT_TRUE(run_within(journal->wait_until_durable(2), 50ms));
}

TEST_F(JournalTest, FailedRecordIsNeverAcknowledged) {
  disk.set_writes_failing(true);
  EXPECT_FALSE(run_within(commit_page(make_page(page, 2)), 1s));
  disk.set_writes_failing(false);
  EXPECT_FALSE(run_within(commit_page(make_page(page, 3)), 10s));
  EXPECT_FALSE(run_within(journal->close(), 10s));
  EXPECT_EQ(journal->get_durable_sequence(), 0);
}

TEST_F(JournalTest, FailedHomeWriteStopsCheckpoints) {
  commit(*journal, {make_page(page, 2)});
  disk.set_writes_failing(true);
  EXPECT_FALSE(run_within(journal->write_home(page), 1s));
  disk.set_writes_failing(false);
  EXPECT_FALSE(run_within(journal->close(), 10s));
  journal.reset();
  ASSERT_TRUE(replay(0));
  EXPECT_TRUE(is_at_home(make_page(page, 2)));
}

TEST_F(JournalTest, CloseMakesEverythingDurableAtHome) {
  journal->append(std::array{make_page(page, 2)}, {});
  simulator.run(journal->close());
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_TRUE(is_at_home(make_page(page, 2)));
  const JournalOutcome outcome = read_outcome(0).value();
  EXPECT_EQ(outcome.journal_id, journal->get_id());
  EXPECT_EQ(outcome.last_sequence, 1);
}

TEST_F(JournalTest, OutcomeOutlastsSixteenOtherProcesses) {
  journal->append(std::array{make_page(page, 2)}, {});
  const uint64_t first_id = journal->get_id();
  const auto reopen_journal = [&](uint64_t own_previous_id) {
    simulator.run(journal->close());
    journal =
        simulator.run(Journal::open(device, superblock, 0, {.own_previous_id = own_previous_id}))
            .value();
  };
  for (size_t index = 0; index < EarlierOutcomes().size(); ++index) {
    reopen_journal(0);
    reopen_journal(journal->get_id());  // A rejoin displaces no outcome.
  }
  simulator.run(journal->close());
  EXPECT_EQ(read_outcome(0).value().find_last_sequence(first_id), 1);
  journal = simulator.run(Journal::open(device, superblock, 0, {})).value();
  simulator.run(journal->close());
  EXPECT_EQ(read_outcome(0).value().find_last_sequence(first_id), std::nullopt);
}

TEST_F(JournalTest, OpenRefusesAnUnreplayedOrMissingSlot) {
  EXPECT_EQ(read_outcome(0).error().code, EIO);
  EXPECT_EQ(simulator.run(Journal::open(disk, superblock, 0, {})).error().code, EIO);
  EXPECT_EQ(simulator.run(Journal::open(disk, superblock, 3, {})).error().code, EINVAL);
}

}  // namespace
}  // namespace tandemfs
