// Repairs of a volume that was in use: open journals, damaged ones, and interruptions.

#include "format/chunk_map.h"
#include "journal/journal_area.h"
#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class JournalRepairTest : public RepairTest {
 protected:
  // Leaves ten delivered files that are in the journal of node 0 only.
  void SetUp() override {
    RepairTest::SetUp();
    stop_cleanly();
    mount_all_nodes();
    const InodeId directory = lookup(0, root, "empty").value().id;
    for (int index = 0; index < 10; ++index) {
      ASSERT_TRUE(sync(0, create_file(0, directory, std::to_string(index), "delivered")));
    }
    stop_by_power_loss();
    // The coordinator's periodic flush may have made their writes in place durable.
    for (int index = 0; index < 10; ++index) {
      zero_page({get_address("/empty/" + std::to_string(index)), PageType::kInode});
    }
  }

  // Damages both copies of the record whose first is at `address`.
  void damage_record(uint64_t address) {
    const JournalArea area(disk, superblock, 0);
    flip_bit(address + 100);
    flip_bit(
        area.get_ring_address(address - area.get_ring_address(0) + area.get_mirror_distance()) +
        100);
  }

  // Starts the ring of slot 0 with a record that changes the mode of /link.
  void write_inode_record(uint64_t volume_id, uint64_t journal_id) {
    auto inode = edit_page<InodePage>(get_address("/link"));
    inode.mode = S_IFREG;
    Bytes image = inode.encode();
    seal_page(image, get_address("/link"), /*version=*/uint64_t{1} << 62, volume_id);
    disk.write_immediately(
        JournalArea(disk, superblock, 0).get_ring_address(0),
        encode_record(journal_id, /*sequence=*/2, /*durable_sequence=*/1, {.images = {image}}));
  }

  // Returns the address of the record that holds image number `index` of the page at
  // `page_address`.
  uint64_t find_record(uint64_t page_address, int index = 0) {
    const JournalArea area(disk, superblock, 0);
    const JournalHeader header = simulator.run(area.read_header()).value();
    for (uint64_t position = header.start_position;;) {
      const Bytes bytes = disk.read_immediately(area.get_ring_address(position), kMebibyte);
      const RecordHeader record = decode_record_header(bytes, header.journal_id).value();
      const RecordBody body = decode_record_body(superblock, record, bytes).value();
      for (const ByteSpan image : body.images) {
        if (get_page_header(image).address == page_address && index-- == 0) {
          return area.get_ring_address(position);
        }
      }
      position += record.record_bytes;
    }
  }
};

TEST_F(JournalRepairTest, ReplayAloneIsNoRepair) {
  EXPECT_EQ(check_crash_image().unreplayed_journal_count, 2);
  EXPECT_FALSE(run_repair().is_repaired);
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(JournalRepairTest, CorruptJournalHeadersLoseNothing) {
  for (const uint32_t slot : {0, 1}) {
    disk.write_immediately(superblock.get_journal_header_address(slot), Bytes(kSectorBytes));
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
  expect_volume_is_usable();
}

TEST_F(JournalRepairTest, EarlierVersionOfAJournalHeaderLosesNothing) {
  const JournalArea area(disk, superblock, 0);
  const uint64_t journal_id = simulator.run(area.read_header()).value().journal_id;
  ASSERT_TRUE(simulator.run(area.write_header({.journal_id = journal_id - 1000})));
  EXPECT_EQ(repair_and_read_tree(), tree);
  EXPECT_THAT(changes, HasSubstr("header of slot 0 is corrupt or stale"));
}

TEST_F(JournalRepairTest, ReplayRefusesAnEarlierVersionOfAJournalHeader) {
  const JournalArea area(disk, superblock, 0);
  const uint64_t earlier_id = simulator.run(area.read_header()).value().journal_id - 1000;
  ASSERT_TRUE(simulator.run(area.write_header({.journal_id = earlier_id})));
  const uint64_t write_count = disk.get_statistics().write_count;
  EXPECT_EQ(get_error(simulator.run(replay_journals(disk, 0))), EIO);
  EXPECT_EQ(get_error(simulator.run(replay_journals(disk, std::nullopt))), EIO);
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(JournalRepairTest, SparseRestoreOfALiveSnapshotRevivesNoRecord) {
  mount_all_nodes();
  stop_cleanly();
  const uint64_t ring_address = superblock.get_journal_ring_offset(0);
  disk.write_immediately(ring_address, Bytes(superblock.journal_bytes));
  mount_all_nodes();
  const Bytes snapshot = disk.read_immediately(0, kVolumeBytes);
  const Tree expected = tree;
  stop_cleanly();
  mount_all_nodes();
  ASSERT_TRUE(write(0, lookup(0, root, "link").value().id, 0, "abandoned"));
  stop_cleanly();
  for (uint64_t address = 0; address < kVolumeBytes; address += kBlockBytes) {
    const ByteSpan block = ByteSpan(snapshot).subspan(address, kBlockBytes);
    if (std::ranges::any_of(block, std::identity())) {
      disk.write_immediately(address, block);
    }
  }
  EXPECT_FALSE(run_repair().is_repaired) << changes;
  cluster.restore_volume();
  mount_all_nodes();
  EXPECT_EQ(read_tree(), expected);
}

// A ring that has wrapped starts with the rest of a record, which can be a user's data.
TEST_F(JournalRepairTest, FileDataIsNotTakenForTheRecordOfAJournalWithoutHeader) {
  const uint64_t ring_address = superblock.get_journal_ring_offset(0);
  Bytes ring = encode_record(/*journal_id=*/1, /*sequence=*/1, /*durable_sequence=*/0, {});
  append_bytes(ring, disk.read_immediately(ring_address, kMebibyte));
  disk.write_immediately(ring_address, ring);
  disk.write_immediately(superblock.get_journal_header_address(0), Bytes(kSectorBytes));
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(JournalRepairTest, LaterRecordsOfAnAbsentNodeAreIgnored) {
  mount_all_nodes();
  stop_cleanly();
  const JournalArea area(disk, superblock, 0);
  write_inode_record(superblock.volume_id,
                     simulator.run(area.read_header()).value().journal_id + 1);
  EXPECT_FALSE(run_repair().is_repaired);
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(JournalRepairTest, RecordsOfAnEarlierVolumeDoNotCountAsLost) {
  mount_all_nodes();
  stop_cleanly();
  write_inode_record(superblock.volume_id + 1, /*journal_id=*/1);
  disk.write_immediately(superblock.get_journal_header_address(0), Bytes(kSectorBytes));
  EXPECT_EQ(repair_and_read_tree(), tree);
  EXPECT_THAT(changes, testing::Not(HasSubstr("lost")));
  expect_volume_is_usable();
}

TEST_F(JournalRepairTest, FlippedBitInAJournalHeaderNeedsNoRepair) {
  flip_bit(superblock.get_journal_header_address(0) + offsetof(JournalHeader, start_sequence));
  ASSERT_THAT(check_crash_image().errors, testing::IsEmpty());
  mount_all_nodes();
  EXPECT_EQ(read_tree(), tree);
}

TEST_F(JournalRepairTest, ErasedSlotIsNotTakenForAnUnusedOne) {
  const auto image = disk.create_crash_image();
  const uint64_t address = superblock.get_journal_header_address(0);
  image->write_immediately(address, Bytes(superblock.get_journal_header_address(1) - address));
  EXPECT_EQ(get_error(simulator.run(replay_journals(*image, std::nullopt))), EIO);
}

TEST_F(JournalRepairTest, UnreadableRecordIsNotTakenForTheEndOfTheJournal) {
  const uint64_t address = find_record(get_address("/empty/9"));
  disk.set_failing_read_range(address, superblock.get_journal_header_address(1));
  const uint64_t write_count = disk.get_statistics().write_count;
  EXPECT_THAT(simulator.run(replay_journals(disk, std::nullopt)).error().message,
              HasSubstr("cannot read the block at"));
  EXPECT_EQ(get_error(simulator.run(repair_volume(disk, {}))), EIO);
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
  disk.set_failing_read_range(0, 0);
}

TEST_F(JournalRepairTest, RepairUsesTheMirrorsOfErasedOrUnreadableRecords) {
  const uint64_t address = find_record(get_address("/empty/0"));
  disk.set_failing_read_range(address, address + 64 * kKibibyte);
  const auto image = disk.create_crash_image();
  EXPECT_FALSE(run_repair().is_repaired);
  disk.set_failing_read_range(0, 0);
  disk.write_immediately(0, image->read_immediately(0, kVolumeBytes));
  disk.write_immediately(address, Bytes(64 * kKibibyte));
  disk.write_immediately(superblock.get_journal_header_address(0), Bytes(kSectorBytes));
  EXPECT_EQ(repair_and_read_tree(), tree);
  EXPECT_THAT(changes, testing::Not(HasSubstr("lost")));
}

TEST_F(JournalRepairTest, FileWhoseDataWasInALostRecordIsListed) {
  // Unlike SetUp's state, the inode is at home, and its block holds a deleted file's data.
  const uint64_t address = get_address("/empty/4");
  const auto replayed = disk.create_crash_image();
  ASSERT_TRUE(simulator.run(replay_journals(*replayed, std::nullopt)));
  disk.write_immediately(address, replayed->read_immediately(address, kSectorBytes));
  disk.write_immediately(edit_page<InodePage>(address).items.at(0).address,
                         Bytes(kBlockBytes, 'x'));
  damage_record(find_record(address, 1));
  EXPECT_EQ(repair_and_read_tree().at("/empty/4").mode, S_IFREG | 0600);
  EXPECT_THAT(changes, HasSubstr("\"/empty/4\": damaged"));
}

// A power loss can keep the write of an inode and lose that of its block.
TEST_F(JournalRepairTest, CorruptJournalHeaderLosesNoBlockWhoseInodeIsAtHome) {
  const uint64_t address = get_address("/empty/4");
  const auto replayed = disk.create_crash_image();
  ASSERT_TRUE(simulator.run(replay_journals(*replayed, std::nullopt)));
  disk.write_immediately(address, replayed->read_immediately(address, kSectorBytes));
  disk.write_immediately(edit_page<InodePage>(address).items.at(0).address,
                         Bytes(kBlockBytes, 'x'));
  disk.write_immediately(superblock.get_journal_header_address(0), Bytes(kSectorBytes));
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(RepairTest, JournalWithoutHeaderAndLastRecordsUndoesNoOverwrite) {
  stop_cleanly();
  mount_all_nodes();
  const InodeId file = create_file(0, root, "file", "first");
  const uint64_t address = superblock.get_journal_ring_offset(0);
  const Bytes earlier_ring = disk.read_immediately(address, superblock.journal_bytes);
  ASSERT_TRUE(write(0, file, 0, "second"));
  stop_cleanly();
  disk.write_immediately(address, earlier_ring);
  disk.write_immediately(superblock.get_journal_header_address(0), Bytes(kSectorBytes));
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(JournalRepairTest, CorruptChunkHeadersLoseNothing) {
  for (const StoredPage& page : pages) {
    if (page.type == PageType::kChunkHeader) {
      zero_page(page);
    }
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
  EXPECT_THAT(changes, HasSubstr("the first: chunk header"));
  expect_volume_is_usable();
}

TEST_F(JournalRepairTest, CorruptRecordLosesOnlyItsOwnFile) {
  // The create and the write have a record each.
  for (const int index : {1, 0}) {
    damage_record(find_record(get_address("/empty/4"), index));
  }
  tree.erase("/empty/4");
  EXPECT_EQ(repair_and_read_tree(), tree);
  EXPECT_THAT(changes, HasSubstr("slot 0 has lost 2 committed records"));
  expect_volume_is_usable();
}

TEST_F(JournalRepairTest, PowerLossAtAnyWriteOfARepairChangesNoResult) {
  flip_bit(offsetof(Superblock, volume_id));
  damage_record(find_record(get_address("/empty/4")));
  zero_page({get_address("/a"), PageType::kInode});
  for (const StoredPage& page : find_pages("/large", PageType::kDirectory)) {
    flip_bit(page.address + 200);
  }
  std::vector<std::unique_ptr<SimulatedDisk>> crash_images;
  const auto repaired = disk.create_crash_image();
  repaired->set_write_observer([&](uint64_t) {
    crash_images.push_back(repaired->create_crash_image(PowerLossMode::kRandom));
  });
  const FsckReport expected = simulator.run(repair_volume(*repaired, {})).value().check;
  repaired->set_write_observer({});

  std::optional<Tree> expected_tree;
  size_t refusal_count = 0;
  for (size_t index = 0; index < crash_images.size(); ++index) {
    SimulatedDisk& image = *crash_images[index];
    const Result<FsckReport> before = simulator.run(check_volume(image));
    EXPECT_TRUE(!before || before->errors.empty()) << "a half-repaired volume can be mounted";
    refusal_count += !before && before.error().code == EINPROGRESS ? 1 : 0;
    const FsckReport report = simulator.run(repair_volume(image, {})).value().check;
    EXPECT_THAT(report.errors, testing::IsEmpty());
    EXPECT_EQ(std::tie(report.file_count, report.directory_count, report.used_bytes),
              std::tie(expected.file_count, expected.directory_count, expected.used_bytes));
    if (index % 8 == 0) {
      disk.write_immediately(0, image.read_immediately(0, kVolumeBytes));
      cluster.restore_volume();
      mount_all_nodes();
      stop_cleanly();
      EXPECT_EQ(tree, expected_tree.value_or(tree)) << "after write " << index;
      expected_tree = tree;
    }
  }
  EXPECT_GT(refusal_count, 20);
}

// The block server's lock keeps a repair from a volume in use. If that server has died, the nodes
// are still mounted, and rejoin as after any restart of the array.
TEST_F(RepairTest, StalledNodesContinueOnTheRepairedVolume) {
  const InodeId open_file = create_file(0, root, "open", "unlinked and open");
  ASSERT_TRUE(unlink(0, root, "open"));
  ASSERT_TRUE(link(0, lookup(0, root, "link").value().id, root, "durable"));
  const Tree expected = read_tree();
  cluster.kill_process(kBlockServerHost);
  disk.write_immediately(superblock.get_region_address(superblock.get_region_count() - 1),
                         Bytes(kSectorBytes));
  disk.write_immediately(superblock.get_journal_header_address(1), Bytes(kSectorBytes));
  EXPECT_TRUE(run_repair().is_repaired);
  cluster.start_process(kBlockServerHost);
  EXPECT_EQ(read(0, open_file), "unlinked and open");
  EXPECT_EQ(read_tree(), expected);
  create_file(1, root, "new", "new");
  EXPECT_EQ(read_path(0, root, "new"), "new");
}

TEST_F(RepairTest, NodeThatHasOnlyReadRejoinsAfterTheRepairOfItsJournalHeader) {
  stop_cleanly();
  mount_all_nodes();
  ASSERT_TRUE(lookup(1, root, "link"));
  cluster.kill_process(kBlockServerHost);
  // As in a slot whose node has never written.
  disk.write_immediately(superblock.get_journal_ring_offset(1), Bytes(superblock.journal_bytes));
  disk.write_immediately(superblock.get_journal_header_address(1), Bytes(kSectorBytes));
  EXPECT_TRUE(run_repair().is_repaired);
  cluster.start_process(kBlockServerHost);
  create_file(1, root, "new", "new");
  EXPECT_EQ(read_path(0, root, "new"), "new");
}

// A group_sync commit writes its sectors in no particular order.
TEST_F(RepairTest, PowerLossRevivesNoInodeWhoseBlockIsReusedForData) {
  const InodeId directory = create_directory(0, root, "removed");
  for (int index = 0; index < 300; ++index) {
    drop_reference(0, create_file(0, directory, std::to_string(index), "data"));
  }
  stop_cleanly();
  const uint64_t file_count = check_crash_image().file_count;
  mount_all_nodes();
  const InodeId filler = create_file(1, root, "filler");
  const auto allocate_all_blocks = [&] {
    return get_error(run(1, get_node(1).allocate_range(caller, filler, 0, 0, kVolumeBytes)));
  };
  ASSERT_EQ(allocate_all_blocks(), ENOSPC);
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(unlink(0, directory, std::to_string(index)));
  }
  std::vector<std::unique_ptr<SimulatedDisk>> images;
  disk.set_write_observer(
      [&](uint64_t) { images.push_back(disk.create_crash_image(PowerLossMode::kRandom)); });
  ASSERT_EQ(allocate_all_blocks(), ENOSPC);
  disk.set_write_observer({});
  ASSERT_GT(images.size(), 20);
  for (const auto& image : images) {
    const RepairReport report = simulator.run(repair_volume(*image, {})).value();
    ASSERT_FALSE(report.is_repaired);
    ASSERT_THAT(report.check.errors, testing::IsEmpty());
    ASSERT_EQ(report.check.file_count, file_count + 1 - 300);
  }
}

class GrownSpaceTest : public RepairTest {
 protected:
  // Fills the free chunks with valid pages, whose versions are get_version(address, is_header).
  void expect_new_files_survive_power_loss(
      const std::function<uint64_t(uint64_t, bool)>& get_version,
      uint64_t features = kFeatureGrown) {
    stop_cleanly();
    Superblock grown = superblock;
    grown.required_features =
        simulator.run(read_superblock(disk)).value().required_features | features;
    disk.write_immediately(0, encode_superblock(grown));
    for (uint64_t chunk = 0; chunk < superblock.chunk_count; ++chunk) {
      const uint64_t start = superblock.get_chunk_address(chunk);
      if (disk.read_immediately(start, kBlockBytes) != Bytes(kBlockBytes)) {
        continue;
      }
      for (uint64_t address = start; address < start + superblock.chunk_bytes;
           address += address == start ? kBlockBytes : kSectorBytes) {
        Bytes image = address == start ? ChunkMap().encode() : InodePage().encode();
        seal_page(image, address, get_version(address, address == start), superblock.volume_id);
        disk.write_immediately(address, pad_image(image));
      }
    }
    mount_all_nodes();
    const InodeId directory = create_directory(0, root, "new");
    for (int index = 0; index < 300; ++index) {
      create_file(0, directory, std::to_string(index), "message");
    }
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host);
    }
    disk.lose_power(PowerLossMode::kDropAll);
    ASSERT_THAT(check_crash_image().errors, testing::IsEmpty());
    mount_all_nodes();
    EXPECT_EQ(read_path(1, lookup(1, root, "new").value().id, "299"), "message");
  }
};

// The versions are those of a history whose block server had a clock far ahead.
TEST_F(GrownSpaceTest, ReplayPrefersNewPagesToAnyThatARestoreHasLeft) {
  expect_new_files_survive_power_loss([](uint64_t address, bool) { return INT64_MAX + address; });
}

// Any block except a chunk header may hold the data of a deleted file.
TEST_F(GrownSpaceTest, FileDataCannotMakeVersionsOverflow) {
  expect_new_files_survive_power_loss(
      [](uint64_t, bool is_header) { return is_header ? kInitialPageVersion : UINT64_MAX - 100; });
}

TEST_F(GrownSpaceTest, ReplayTakesNoFileDataForAPageWithoutAGrowthEither) {
  expect_new_files_survive_power_loss(
      [](uint64_t, bool is_header) { return is_header ? kInitialPageVersion : INT64_MAX; },
      /*features=*/0);
}

}  // namespace
}  // namespace tandemfs
