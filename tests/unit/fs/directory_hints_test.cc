#include "fs/directory/directory_hints.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

TEST(DirectoryHintsTest, WorkingSetStaysCachedWhileOtherPagesPassThrough) {
  constexpr uint64_t kWorkingSetCount = 2000;
  DirectoryHints hints;
  uint64_t next_page = kWorkingSetCount;
  uint64_t miss_count = 0;
  for (int round = 0; round < 20; ++round) {
    for (uint64_t page = 0; page < kWorkingSetCount; ++page) {
      hints.store_index(next_page++ * kBlockBytes, {});
      if (round >= 10 && hints.find_index(page * kBlockBytes) == nullptr) {
        ++miss_count;
        hints.store_index(page * kBlockBytes, {});
      }
    }
  }
  EXPECT_EQ(miss_count, kWorkingSetCount);
  EXPECT_EQ(hints.find_index(kWorkingSetCount * kBlockBytes), nullptr);
}

}  // namespace
}  // namespace tandemfs
