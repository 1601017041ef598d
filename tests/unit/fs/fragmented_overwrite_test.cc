// Sequential overwrites succeed, however scattered the free blocks are.

#include <linux/falloc.h>

#include <random>

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using FragmentedOverwriteTest = FaultInjectionTest;

TEST_F(FragmentedOverwriteTest, RandomOverwritesOnAVolumeWithSingleFreeBlocksKeepEveryByte) {
  constexpr uint64_t kFileBytes = 4 * kMebibyte;
  const InodeId file = create_file(0, root, "file");
  std::string content(kFileBytes, '\0');
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, file, 0, 0, kFileBytes)));
  const InodeId filler = create_file(0, root, "filler");
  const InodeId reserve = create_file(0, root, "reserve");
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, reserve, 0, 0, kMebibyte)));
  ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))), ENOSPC);
  ASSERT_TRUE(set_attributes(0, reserve, {.size = 0}));
  for (uint64_t offset = 0; offset < 4 * kFileBytes; offset += 2 * kBlockBytes) {
    ASSERT_TRUE(run(
        0, get_node(0).allocate_range(caller, filler, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                      offset, kBlockBytes)));
  }

  std::mt19937_64 random(1);
  for (uint32_t round = 0; round < 40; ++round) {
    const uint32_t node = random() % 2;
    const uint64_t write_bytes = 3000 + random() % 250'000;
    const uint64_t end_offset = kFileBytes - random() % kMebibyte;
    for (uint64_t offset = random() % kMebibyte; offset + write_bytes <= end_offset;
         offset += write_bytes) {
      const std::string data(write_bytes, static_cast<char>(random()));
      ASSERT_EQ(write(node, file, offset, data).value().byte_count, write_bytes);
      content.replace(offset, write_bytes, data);
    }
    ASSERT_TRUE(sync(node, file));
    if (round % 8 == 7) {
      restart_after_power_loss(PowerLossMode::kRandom);
    }
    ASSERT_TRUE(read(1 - node, file) == content) << "round " << round;
  }
}

}  // namespace
}  // namespace tandemfs
