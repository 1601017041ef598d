#include <gmock/gmock.h>

#include "membership/view.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

TEST(MkfsTest, DefaultsScaleWithTheDevice) {
  const std::tuple<uint64_t, uint32_t, uint64_t, uint64_t> cases[] = {
      {64 * kMebibyte, 4, 2 * kMebibyte, 256 * kKibibyte},
      {kGibibyte, 64, 2 * kMebibyte, 256 * kKibibyte},
      {16 * kGibibyte, 256, 8 * kMebibyte, 2 * kMebibyte},
      {20'000'000'000'000, 256, 32 * kMebibyte, 8 * kMebibyte}};
  for (const auto& [size, slot_count, journal_bytes, chunk_bytes] : cases) {
    const TestVolume volume(1, {}, size);
    const Superblock& superblock = volume.superblock;
    EXPECT_EQ(superblock.slot_count, slot_count);
    EXPECT_EQ(superblock.journal_bytes, journal_bytes);
    EXPECT_EQ(superblock.chunk_bytes, chunk_bytes);
    EXPECT_LT(size - superblock.get_volume_bytes(), chunk_bytes);
    EXPECT_GE(superblock.region_table_capacity, 16 * superblock.get_region_count());
    EXPECT_LT(volume.disk.get_statistics().written_bytes, 10 * kMebibyte);
  }
}

TEST(MkfsTest, RefusesBadOptionsWithoutWriting) {
  Simulator simulator;
  SimulatedDisk disk(simulator, 64 * kMebibyte);
  const std::pair<FormatOptions, const char*> cases[] = {
      {{.slot_count = 64}, "too small: slot_count 64"},
      {{.slot_count = 257}, "slot_count is 257"},
      {{.journal_bytes = 100'000}, "journal_bytes is 100000"},
      {{.journal_bytes = UINT64_MAX}, "journal_bytes"},
      {{.chunk_bytes = 16 * kMebibyte}, "chunk_bytes"}};
  for (const auto& [options, message] : cases) {
    EXPECT_THAT(simulator.run(format_volume(disk, options)).error().message, HasSubstr(message));
  }
  EXPECT_EQ(disk.get_statistics().write_count, 0);
  SimulatedDisk empty_disk(simulator, 0);
  EXPECT_THAT(simulator.run(format_volume(empty_disk, {})).error().message, HasSubstr("too small"));
  EXPECT_THAT(simulator.run(read_superblock(empty_disk)).error().message,
              HasSubstr("not a tandemfs volume"));
}

TEST(MkfsTest, DurablyReplacesAVolumeInUse) {
  TestVolume volume;
  volume.commit(*volume.open_journal(1), {volume.make_page(volume.get_page_address(0), 2)});
  volume.disk.write_immediately(kViewRecordOffset, TestVolume::make_block(1));
  volume.superblock = volume.simulator.run(format_volume(volume.disk, kSmallFormat)).value();
  volume.disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(volume.simulator.run(read_superblock(volume.disk)).value().volume_id,
            volume.superblock.volume_id);
  EXPECT_TRUE(volume.has_block(kViewRecordOffset, 0));
  EXPECT_EQ(volume.read_outcome(1).value().journal_id, 0);
}

TEST(MkfsTest, InterruptedFormatLeavesNoSuperblock) {
  TestVolume volume;
  volume.disk.schedule_after_requests(3, [&] { volume.disk.lose_power(); });
  EXPECT_FALSE(volume.simulator.run(format_volume(volume.disk, kSmallFormat)));
  EXPECT_THAT(volume.simulator.run(read_superblock(volume.disk)).error().message,
              HasSubstr("not a tandemfs volume"));
}

}  // namespace
}  // namespace tandemfs
