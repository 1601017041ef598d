// Pages that a replay cannot write home: the recovery, the use of the volume, and the repair.

#include "journal/quarantine.h"

#include <ranges>

#include "format/page_delta.h"
#include "fs/allocation/volume_growth.h"
#include "journal/record_reader.h"
#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Exceeds the delays of the home writes and of a checkpoint.
constexpr Duration kCheckpointTime = 20s;

enum class Damage : uint8_t { kLostWrite, kCorruptPage, kStaleDeltaBase, kCorruptChunkHeader };
enum class Fault : uint8_t { kNodeCrash, kPowerLoss };

std::string make_name(std::string_view prefix) { return fmt::format("{:x<200}", prefix); }

// Node 0 changes /mailbox and fails. Afterwards `tree` is what a repair must give.
class QuarantineTest : public RepairTest {
 protected:
  void SetUp() override {
    RepairTest::SetUp();
    mailbox = create_directory(0, root, "mailbox");
    record_intact_tree();
    simulator.run_for(kCheckpointTime);
    mailbox_page = edit_page<InodePage>(get_address("/mailbox")).directory_root_address;
    for (int index = 0; index < 5; ++index) {
      add_file(fmt::format("old-{}", index));
    }
    simulator.run_for(kCheckpointTime);
  }

  InodeId add_file(std::string_view prefix, uint32_t node = 0) {
    const std::string name = make_name(prefix);
    const InodeId file = create_file(node, mailbox, name, name);
    tree["/mailbox/" + name] = {file.number * kSectorBytes, S_IFREG | 0644, 0, name.size(),
                                std::hash<std::string_view>()(name)};
    return file;
  }

  void rename_file(std::string_view source_prefix, std::string_view target_prefix) {
    const std::string source = make_name(source_prefix);
    const std::string target = make_name(target_prefix);
    ASSERT_TRUE(rename(0, mailbox, source, mailbox, target));
    tree["/mailbox/" + target] = tree.at("/mailbox/" + source);
    tree.erase("/mailbox/" + source);
  }

  void inject_fault(Fault fault) {
    if (fault == Fault::kNodeCrash) {
      cluster.kill_process({Role::kNode, 0});
      return;
    }
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host, KillMode::kHost);
    }
    disk.lose_power(PowerLossMode::kDropAll);
  }

  void damage_volume(Damage damage, Fault fault) {
    if (damage == Damage::kStaleDeltaBase) {
      split_with_stale_delta_base(fault);
    } else if (damage == Damage::kCorruptChunkHeader) {
      corrupt_chunk_header(fault);
    } else {
      damage_mailbox_page(damage, fault);
    }
  }

  void damage_mailbox_page(Damage damage, Fault fault) {
    Bytes damaged_page = disk.read_immediately(mailbox_page, kBlockBytes);
    add_file("checkpointed");
    simulator.run_for(kCheckpointTime);
    if (damage == Damage::kLostWrite) {
      lost_paths.push_back("/mailbox/" + make_name("checkpointed"));
    } else {
      damaged_page = disk.read_immediately(mailbox_page, kBlockBytes);
      damaged_page[offsetof(DirectoryFields, inode_address) + sizeof(PageHeader)] ^= 0x80;
    }
    add_file("new");
    add_file("temporary");
    rename_file("temporary", "renamed");
    rename_file("old-1", "moved");
    add_file("replacement");
    rename_file("replacement", "old-2");
    ASSERT_TRUE(link(0, add_file("first"), mailbox, make_name("second")));
    tree["/mailbox/" + make_name("second")] = tree.at("/mailbox/" + make_name("first"));
    inject_fault(fault);
    disk.write_immediately(mailbox_page, damaged_page);
    unreadable_name = make_name("new");
  }

  // An earlier release journaled a new bucket as a delta from an earlier use of its block. That
  // base had names of the same form, so the delta omits parts of the bucket's first names.
  void split_with_stale_delta_base(Fault fault) {
    const auto get_free_bytes = [this] {
      return DirectoryPage::kCapacity - edit_page<DirectoryPage>(mailbox_page).items.size();
    };
    for (int index = 5; get_free_bytes() >= make_name("").size() + DirectoryEntry::kHeaderBytes;
         ++index) {
      add_file(fmt::format("old-{}", index));
      simulator.run_for(kCheckpointTime);
    }
    DirectoryPage base;
    const std::string base_name = make_name("base");
    base.items = encode_entries(std::vector<DirectoryEntry>(3, {.name = base_name}));
    add_file("new");
    inject_fault(fault);
    unreadable_name = make_name("new");
    replace_journaled_images([&](ByteSpan image) {
      const auto page = is_delta(image) ? std::nullopt : DirectoryPage::decode(image);
      if (!page || page->role != DirectoryRole::kBucket) {
        return Bytes(image.begin(), image.end());
      }
      const uint64_t address = get_page_header(image).address;
      Bytes base_image = base.encode();
      seal_page(base_image, address, 2, superblock.volume_id);
      Bytes tombstone = encode_empty_page(PageType::kFreedPage);
      seal_page(tombstone, address, 3, superblock.volume_id);
      disk.write_immediately(address, pad_image(tombstone));
      Bytes delta;
      append_delta(base_image, image, superblock.volume_id, delta);
      return delta;
    });
  }

  void replace_journaled_images(const std::function<Bytes(ByteSpan)>& replace) {
    const auto copy = disk.create_crash_image(PowerLossMode::kKeepAll);
    const JournalArea source(*copy, superblock, 0);
    const JournalArea target(disk, superblock, 0);
    const JournalHeader header = simulator.run(source.read_header()).value();
    RecordReader reader(source, header);
    Bytes records;
    for (uint64_t sequence = header.start_sequence;
         auto body = simulator.run(reader.read_record()).value(); ++sequence) {
      std::vector<Bytes> images;
      std::ranges::transform(body->images, std::back_inserter(images), replace);
      body->images.assign(images.begin(), images.end());
      append_bytes(records, encode_record(header.journal_id, sequence, sequence - 1, *body));
    }
    records.resize(records.size() + 4 * kBlockBytes);
    for (const uint64_t distance : {uint64_t{0}, target.get_mirror_distance()}) {
      ASSERT_TRUE(simulator.run(
          target.write_ring(header.start_position + distance, records, Durability::kDurable)));
    }
  }

  // The last inode is only in the journal, with an overwrite of its data. The header is not.
  void corrupt_chunk_header(Fault fault) {
    Bytes header;
    InodeId file;
    for (int index = 0, unchanged_count = 0; unchanged_count < 12; ++index) {
      simulator.run_for(1s);
      unreadable_name = make_name(fmt::format("new-{}", index));
      file = add_file(fmt::format("new-{}", index));
      header_address = get_header_address(file);
      const Bytes previous_header =
          std::exchange(header, disk.read_immediately(header_address, kBlockBytes));
      unchanged_count = header == previous_header ? unchanged_count + 1 : 0;
    }
    const std::string content(unreadable_name.size(), 'y');
    ASSERT_TRUE(write(0, file, 0, content));
    tree.at("/mailbox/" + unreadable_name).content_hash = std::hash<std::string_view>()(content);
    inject_fault(fault);
    disk.write_immediately(header_address, Bytes(kBlockBytes, 0xee));
  }

  uint64_t get_header_address(InodeId inode) const {
    return superblock.get_chunk_address(superblock.get_chunk_index(inode.number * kSectorBytes));
  }

  std::vector<QuarantinedPage> read_stored_pages(SimulatedDisk& device) {
    const Superblock current = simulator.run(read_superblock(device)).value();
    return simulator.run(read_quarantine(device, current)).value();
  }

  void expect_only_damaged_page_fails() {
    for (const uint32_t node : {0, 1}) {
      EXPECT_EQ(get_error(lookup(node, mailbox, unreadable_name)), EIO);
      EXPECT_EQ(read_path(node, root, "small-0"), std::string(9000, 'a'));
    }
  }

  // The differences of the current tree from `tree`, apart from `lost_paths`.
  void expect_complete_tree() {
    const Tree actual = read_tree();
    Tree expected = tree;
    for (const std::string& path : lost_paths) {
      expected = move_to_lost_and_found(std::move(expected), path, actual);
    }
    std::vector<std::string> differences;
    for (const auto& [path, state] : expected) {
      if (!actual.contains(path) || actual.at(path) != state) {
        differences.push_back("missing or changed: " + path);
      }
    }
    for (const std::string& path : std::views::keys(actual)) {
      if (!expected.contains(path)) {
        differences.push_back("unexpected: " + path);
      }
    }
    EXPECT_THAT(differences, IsEmpty()) << changes;
  }

  void repair_and_expect_complete_tree() {
    EXPECT_TRUE(run_repair().is_repaired);
    EXPECT_FALSE(has_quarantine(simulator.run(read_superblock(disk)).value()));
    mount_all_nodes();
    expect_complete_tree();
  }

  // Requires that no process is running.
  void load_image(const SimulatedDisk& image) {
    disk.write_immediately(0, image.read_immediately(0, kVolumeBytes));
    cluster.restore_volume();
  }

  // Returns what a power loss would have left after each write of `work` to `device`.
  template <typename T>
  std::vector<std::unique_ptr<SimulatedDisk>> collect_crash_images(SimulatedDisk& device,
                                                                   Task<Result<T>> work,
                                                                   PowerLossMode mode) {
    std::vector<std::unique_ptr<SimulatedDisk>> images;
    device.set_write_observer([&](uint64_t) { images.push_back(device.create_crash_image(mode)); });
    EXPECT_TRUE(simulator.run(std::move(work)));
    device.set_write_observer({});
    return images;
  }

  InodeId mailbox;
  uint64_t mailbox_page = 0;
  uint64_t header_address = 0;
  std::string unreadable_name;
  std::vector<std::string> lost_paths;  // Neither the records nor the disk hold these names.
};

class DamagedReplayTest : public QuarantineTest,
                          public testing::WithParamInterface<std::tuple<Damage, Fault>> {
 protected:
  void SetUp() override {
    QuarantineTest::SetUp();
    damage_volume(std::get<Damage>(GetParam()), fault);
  }

  const Fault fault = std::get<Fault>(GetParam());
};

TEST_P(DamagedReplayTest, VolumeStaysInUseAndRepairKeepsRecordedNames) {
  mount_all_nodes();
  expect_only_damaged_page_fails();
  // These overwrite the ring of node 0, and use more than a chunk of each kind.
  const InodeId directory = create_directory(0, root, "later");
  for (int index = 0; index < 300; ++index) {
    const std::string name = std::to_string(index);
    const InodeId file = create_file(index % 2, directory, name, std::string(8192, 'z'));
    EXPECT_NE(get_header_address(file), header_address);
    drop_reference(index % 2, file);
    ASSERT_TRUE(index % 3 == 0 || unlink(0, directory, name));
  }
  for (const Fault later_fault : {Fault::kNodeCrash, Fault::kPowerLoss}) {
    inject_fault(later_fault);
    mount_all_nodes();
    expect_only_damaged_page_fails();
  }
  for (int index = 0; index < 300; index += 3) {
    ASSERT_TRUE(unlink(0, directory, std::to_string(index)));
  }
  ASSERT_TRUE(remove_directory(0, root, "later"));
  inject_fault(Fault::kPowerLoss);
  EXPECT_THAT(check_crash_image().errors, Contains(HasSubstr("the quarantine holds")));
  repair_and_expect_complete_tree();
  EXPECT_THAT(changes, HasSubstr("the quarantine holds"));
}

TEST_P(DamagedReplayTest, RepairWithoutARecoveryKeepsRecordedNames) {
  inject_fault(Fault::kPowerLoss);
  repair_and_expect_complete_tree();
}

TEST_P(DamagedReplayTest, ReplayerMayCrashAtAnyWrite) {
  const auto damaged = disk.create_crash_image(PowerLossMode::kKeepAll);
  inject_fault(Fault::kPowerLoss);
  const auto slot = fault == Fault::kNodeCrash ? std::optional<uint32_t>(0) : std::nullopt;
  const auto images = collect_crash_images(*damaged, replay_journals(*damaged, slot),
                                           slot ? PowerLossMode::kKeepAll : PowerLossMode::kRandom);
  ASSERT_GE(images.size(), 4);
  const std::vector<QuarantinedPage> expected_pages = read_stored_pages(*damaged);
  ASSERT_THAT(expected_pages, testing::Not(IsEmpty()));
  for (size_t index = 0; index < images.size(); ++index) {
    SCOPED_TRACE(index);
    ASSERT_TRUE(simulator.run(replay_journals(*images[index], slot)));
    EXPECT_EQ(read_stored_pages(*images[index]).size(), expected_pages.size());
    load_image(*images[index]);
    mount_all_nodes();
    expect_only_damaged_page_fails();
    inject_fault(Fault::kPowerLoss);
    repair_and_expect_complete_tree();
    inject_fault(Fault::kPowerLoss);
  }
}

// A node crash stands for a volume that has been recovered, and so has a quarantine already.
TEST_P(DamagedReplayTest, RepairMayLosePowerAtAnyWrite) {
  if (fault == Fault::kNodeCrash) {
    mount_all_nodes();
  }
  inject_fault(Fault::kPowerLoss);
  const auto damaged = disk.create_crash_image();
  const auto images =
      collect_crash_images(*damaged, repair_volume(*damaged, {}), PowerLossMode::kRandom);
  for (size_t index = 0; index < images.size(); ++index) {
    SCOPED_TRACE(index);
    load_image(*images[index]);
    run_repair();
    mount_all_nodes();
    expect_complete_tree();
    inject_fault(Fault::kPowerLoss);
  }
}

INSTANTIATE_TEST_SUITE_P(, DamagedReplayTest,
                         testing::Combine(testing::Values(Damage::kLostWrite, Damage::kCorruptPage,
                                                          Damage::kStaleDeltaBase,
                                                          Damage::kCorruptChunkHeader),
                                          testing::Values(Fault::kNodeCrash, Fault::kPowerLoss)));

TEST_F(QuarantineTest, OlderImageInAnotherJournalDoesNotMakeThePageReadable) {
  const InodeId directory = create_directory(1, root, "shared");
  tree["/shared"] = {directory.number * kSectorBytes, S_IFDIR | 0755};
  // The journal of node 1 has the whole first image of the directory's page, and that of node 0
  // only its last delta.
  for (const char* prefix : {"a", "b", "c", "d"}) {
    create_file(1, directory, make_name(prefix));
  }
  create_file(0, directory, make_name("last"));
  const auto image = disk.create_crash_image(PowerLossMode::kKeepAll);
  const uint64_t address = edit_page<InodePage>(get_address("/shared")).directory_root_address;
  image->write_immediately(address, Bytes(kBlockBytes));
  ASSERT_TRUE(simulator.run(replay_journals(*image, 0)));
  ASSERT_TRUE(simulator.run(replay_journals(*image, 1)));
  EXPECT_EQ(image->read_immediately(address, kBlockBytes), Bytes(kBlockBytes));

  // Together the two entries have every change.
  inject_fault(Fault::kPowerLoss);
  load_image(*image);
  const Tree repaired = repair_and_read_tree();
  for (const char* prefix : {"a", "b", "c", "d", "last"}) {
    EXPECT_TRUE(repaired.contains("/shared/" + make_name(prefix))) << prefix;
  }
}

TEST_F(QuarantineTest, FileDataAtTheAddressOfAQuarantinedInodeSurvives) {
  corrupt_chunk_header(Fault::kNodeCrash);
  const uint64_t address = get_address("/mailbox/" + unreadable_name);
  const Bytes data(kSectorBytes, 'd');
  disk.write_immediately(address, data);
  mount_all_nodes();
  EXPECT_EQ(disk.read_immediately(address, kSectorBytes), data);
  inject_fault(Fault::kPowerLoss);
  repair_and_expect_complete_tree();
}

TEST_F(QuarantineTest, GrowthKeepsTheQuarantine) {
  damage_mailbox_page(Damage::kLostWrite, Fault::kNodeCrash);
  mount_all_nodes();
  const auto grow_to_region_count = [this](uint64_t region_count) {
    SimulatedProcess& process = simulator.create_process("operator");
    const uint64_t device_bytes = superblock.get_chunk_address(region_count * kChunksPerRegion);
    return process.run(grow_volume(process, cluster.get_config(), device_bytes), 1min);
  };
  const uint64_t capacity = simulator.run(read_superblock(disk)).value().region_table_capacity;
  EXPECT_EQ(get_error(grow_to_region_count(capacity + 1)), EFBIG);
  ASSERT_TRUE(grow_to_region_count(capacity));
  inject_fault(Fault::kPowerLoss);
  repair_and_expect_complete_tree();
}

TEST_F(QuarantineTest, ConcurrentReplaysKeepEachOthersEntries) {
  std::vector<uint64_t> addresses;
  for (const uint32_t node : {0, 1}) {
    const InodeId directory = create_directory(node, root, fmt::format("own-{}", node));
    for (const char* prefix : {"a", "b", "c"}) {
      create_file(node, directory, make_name(prefix));
    }
    simulator.run_for(kCheckpointTime);
    addresses.push_back(
        edit_page<InodePage>(directory.number * kSectorBytes).directory_root_address);
  }
  for (const uint32_t node : {0, 1}) {
    create_file(node, lookup(node, root, fmt::format("own-{}", node)).value().id, "last");
  }
  for (const uint32_t node : {0, 1}) {
    cluster.kill_process({Role::kNode, node});
    disk.write_immediately(addresses[node], Bytes(kBlockBytes));
  }
  // Both leases have ended by the time that a process can replay.
  simulator.run_for(kCheckpointTime);
  mount_all_nodes();
  EXPECT_THAT(
      read_stored_pages(disk),
      testing::UnorderedElementsAre(testing::Field(&QuarantinedPage::address, addresses[0]),
                                    testing::Field(&QuarantinedPage::address, addresses[1])));
  inject_fault(Fault::kPowerLoss);
  const Tree repaired = repair_and_read_tree();
  EXPECT_TRUE(repaired.contains("/own-0/last") && repaired.contains("/own-1/last")) << changes;
}

TEST_F(QuarantineTest, RecoveryStopsIfTheRegionTableHasNoRoom) {
  damage_mailbox_page(Damage::kLostWrite, Fault::kPowerLoss);
  const auto image = disk.create_crash_image();
  const uint64_t region_count =
      (superblock.chunks_offset - superblock.region_table_offset) / kSectorBytes;
  ASSERT_TRUE(simulator.run(
      image->extend(superblock.get_chunk_address((region_count - 1) * kChunksPerRegion))));
  const Bytes volume = image->read_immediately(0, kVolumeBytes);
  const Status status = simulator.run(replay_journals(*image, std::nullopt));
  ASSERT_EQ(get_error(status), EIO);
  EXPECT_THAT(status.error().message, HasSubstr("the quarantine has room for 512 bytes"));
  EXPECT_TRUE(image->read_immediately(0, kVolumeBytes) == volume);
  repair_and_expect_complete_tree();
}

}  // namespace
}  // namespace tandemfs
