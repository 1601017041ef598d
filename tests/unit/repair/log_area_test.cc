// A repair takes the log area of a raw device from the rings of a volume that has none.

#include "block/storage/log_format.h"
#include "format/superblock_copy.h"
#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

class LogAreaReservationTest : public FileSystemTest {
 protected:
  static constexpr uint64_t kVolumeBytes = 64 * kMebibyte;
  static constexpr int kFileCount = 10;

  explicit LogAreaReservationTest(uint64_t journal_bytes = 16 * kMebibyte)
      : FileSystemTest({.node_count = 2,
                        .disk_bytes = kVolumeBytes,
                        .format = {.journal_bytes = journal_bytes}}) {}

  void create_files(std::string_view prefix) {
    for (int index = 0; index < kFileCount; ++index) {
      const std::string name = fmt::format("{}{}", prefix, index);
      create_file(index % 2, root, name, name);
    }
  }

  void expect_files(std::string_view prefix) {
    for (int index = 0; index < kFileCount; ++index) {
      const std::string name = fmt::format("{}{}", prefix, index);
      ASSERT_EQ(read_path(1 - index % 2, root, name), name);
    }
  }

  RepairReport repair(SimulatedDisk& disk) {
    return simulator.run(repair_volume(disk, {.reserves_log_area = true})).value();
  }

  static Result<Superblock> read_stored_superblock(SimulatedDisk& disk) {
    return decode_superblock(disk.read_immediately(0, kSectorBytes), kVolumeBytes);
  }

  static void expect_complete_area(SimulatedDisk& disk) {
    const Superblock superblock = read_stored_superblock(disk).value();
    const LogArea area = superblock.get_log_area();
    ASSERT_GE(area.get_bytes(), kMinLogAreaBytes);
    EXPECT_EQ(disk.read_immediately(area.first_address, kBlockBytes), encode_empty_log_header());
    for (uint32_t slot = 0; slot < superblock.slot_count; ++slot) {
      const uint64_t address = get_superblock_copy_address(superblock, slot);
      const auto copy =
          decode_superblock_copy(disk.read_immediately(address, kSectorBytes), address);
      EXPECT_EQ(copy.value().superblock.get_log_area().first_address, area.first_address);
    }
  }
};

TEST_F(LogAreaReservationTest, PowerLossAtAnyWriteKeepsEveryFile) {
  create_files("file");
  const auto repaired = cluster.get_disk().create_crash_image();
  std::vector<std::unique_ptr<SimulatedDisk>> crash_images;
  repaired->set_write_observer([&](uint64_t) {
    crash_images.push_back(repaired->create_crash_image(PowerLossMode::kRandom));
  });
  const RepairReport expected = repair(*repaired);
  repaired->set_write_observer({});
  EXPECT_FALSE(expected.is_repaired);
  EXPECT_GE(expected.new_log_area_bytes, kMinLogAreaBytes);
  EXPECT_EQ(repair(*repaired).new_log_area_bytes, 0);

  size_t pending_count = 0;
  for (const auto& image : crash_images) {
    if (const Result<Superblock> superblock = read_stored_superblock(*image); !superblock) {
      ASSERT_EQ(superblock.error().code, EINPROGRESS);
      ++pending_count;
    } else if (superblock->has_log_area()) {
      expect_complete_area(*image);
    }
    const FsckReport report = repair(*image).check;
    EXPECT_THAT(report.errors, testing::IsEmpty());
    EXPECT_EQ(report.file_count, kFileCount);
    EXPECT_EQ(report.used_bytes, expected.check.used_bytes);
    expect_complete_area(*image);
  }
  EXPECT_GE(pending_count, 3);
}

TEST_F(LogAreaReservationTest, MountedNodesContinueInTheShorterRings) {
  expect_faults();
  create_files("old");
  SimulatedDisk& disk = cluster.get_disk();
  cluster.kill_process(kBlockServerHost);
  ASSERT_GE(repair(disk).new_log_area_bytes, kMinLogAreaBytes);
  const LogArea area = read_stored_superblock(disk).value().get_log_area();
  const Bytes log_part(area.part_bytes, 0xa5);
  for (uint64_t offset = 0; offset < area.get_bytes(); offset += area.part_bytes) {
    disk.write_immediately(area.get_address(offset), log_part);
  }
  cluster.start_process(kBlockServerHost);
  expect_files("old");
  const InodeId file = create_file(0, root, "overwritten", std::string(64 * kKibibyte, 'a'));
  for (int count = 0; count < 280; ++count) {  // More than a lap of the former ring.
    ASSERT_TRUE(write(0, file, 0, std::string(64 * kKibibyte, char(count))));
  }
  create_files("new");
  EXPECT_EQ(check_crash_image().file_count, 2 * kFileCount + 1);
  for (uint64_t offset = 0; offset < area.get_bytes(); offset += area.part_bytes) {
    EXPECT_TRUE(disk.read_immediately(area.get_address(offset), area.part_bytes) == log_part);
  }
}

class SmallRingTest : public LogAreaReservationTest {
 protected:
  SmallRingTest() : LogAreaReservationTest(12 * kMebibyte) {}
};

TEST_F(SmallRingTest, RingsThatCannotSpareTheAreaStayAsTheyAre) {
  const auto image = cluster.get_disk().create_crash_image();
  EXPECT_EQ(repair(*image).new_log_area_bytes, 0);
  EXPECT_EQ(read_stored_superblock(*image).value().journal_bytes, 12 * kMebibyte);
}

}  // namespace
}  // namespace tandemfs
