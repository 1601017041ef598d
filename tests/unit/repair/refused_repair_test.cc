#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

TEST(RefusedRepairTest, RepairThatExceedsTheJournalsWritesNothing) {
  TestVolume volume(
      1, {.slot_count = 1, .journal_bytes = 64 * kKibibyte, .chunk_bytes = 16 * kKibibyte},
      512 * kMebibyte);
  volume.flip_bit(volume.superblock.get_journal_header_address(0));
  for (uint64_t region = 0; region < volume.superblock.get_region_count(); ++region) {
    volume.flip_bit(volume.superblock.get_region_address(region));
  }
  const uint64_t write_count = volume.disk.get_statistics().write_count;
  const Result<RepairReport> report = volume.simulator.run(repair_volume(volume.disk, {}));
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, testing::HasSubstr("hold its redo log"));
  EXPECT_EQ(volume.disk.get_statistics().write_count, write_count);
}

}  // namespace
}  // namespace tandemfs
