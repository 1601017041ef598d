#include "net/send_batcher.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Instant kNow{1s};
constexpr double kOverload = 10;  // Threads for each CPU.

TEST(SendBatcherTest, HoldsUntilAsManyClientsWaitAsAtThePreviousSend) {
  SendBatcher batcher;
  batcher.record_send(4);
  EXPECT_EQ(batcher.get_hold_deadline(kNow, 3, kOverload), kNow + SendBatcher::kMaxHoldDuration);
  EXPECT_EQ(batcher.get_hold_deadline(kNow, 4, kOverload), std::nullopt);
}

TEST(SendBatcherTest, HoldEndsAtItsFirstDeadlineIfAClientDoesNotReturn) {
  SendBatcher batcher;
  batcher.record_send(4);
  const Instant deadline = batcher.get_hold_deadline(kNow, 3, 1.5).value();
  EXPECT_EQ(deadline, kNow + 1ms);
  EXPECT_EQ(batcher.get_hold_deadline(deadline - 1us, 3, kOverload), deadline);
  EXPECT_EQ(batcher.get_hold_deadline(deadline, 3, kOverload), std::nullopt);
  batcher.record_send(3);
  const Instant backoff_end = deadline + SendBatcher::kBackoffDuration;
  EXPECT_EQ(batcher.get_hold_deadline(backoff_end - 1us, 2, kOverload), std::nullopt);
  EXPECT_TRUE(batcher.get_hold_deadline(backoff_end, 2, kOverload));
}

TEST(SendBatcherTest, HoldsNothingWithoutQueuedThreadsOrForTwoClients) {
  SendBatcher batcher;
  batcher.record_send(8);
  EXPECT_EQ(batcher.get_hold_deadline(kNow, 1, 1), std::nullopt);
  batcher.record_send(2);
  EXPECT_EQ(batcher.get_hold_deadline(kNow, 1, kOverload), std::nullopt);
}

}  // namespace
}  // namespace tandemfs
