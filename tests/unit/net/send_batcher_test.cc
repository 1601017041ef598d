#include "net/send_batcher.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Instant kNow{1s};

TEST(SendBatcherTest, EachSendFollowsALimitedNumberOfYields) {
  SendBatcher batcher;
  for (const Instant start_time : {kNow, kNow + 1s}) {
    for (int index = 0; index < SendBatcher::kMaxYieldCount; ++index) {
      EXPECT_TRUE(batcher.try_yield(start_time + index * 100us, 3));
    }
    EXPECT_FALSE(batcher.try_yield(start_time + 1ms, 3));
    EXPECT_EQ(batcher.end_hold(start_time + 1ms), 1ms);
  }
}

TEST(SendBatcherTest, LongHoldEndsAndIsFollowedByABackoff) {
  SendBatcher batcher;
  ASSERT_TRUE(batcher.try_yield(kNow, 3));
  EXPECT_FALSE(batcher.try_yield(kNow + 3ms, 3));
  EXPECT_EQ(batcher.end_hold(kNow + 3ms), 3ms);
  EXPECT_FALSE(batcher.try_yield(kNow + 14ms, 3));
  EXPECT_TRUE(batcher.try_yield(kNow + 15ms, 3));
}

TEST(SendBatcherTest, BackoffAfterAStoppedProcessIsLimited) {
  SendBatcher batcher;
  ASSERT_TRUE(batcher.try_yield(kNow, 3));
  batcher.end_hold(kNow + 60s);
  EXPECT_TRUE(batcher.try_yield(kNow + 61s, 3));
}

TEST(SendBatcherTest, HoldsNothingForTwoClients) {
  SendBatcher batcher;
  EXPECT_FALSE(batcher.try_yield(kNow, 2));
  EXPECT_EQ(batcher.end_hold(kNow), std::nullopt);
}

}  // namespace
}  // namespace tandemfs
