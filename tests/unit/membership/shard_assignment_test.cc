#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <utility>

#include "membership/view_record.h"

namespace tandemfs {
namespace {

View make_next_view(const View& previous, uint32_t live_server_mask) {
  View view = previous;
  ++view.epoch;
  for (uint32_t server_id = 0; server_id < kMaxLockServerCount; ++server_id) {
    view.lock_server_instances[server_id] = (live_server_mask >> server_id) & 1;
  }
  assign_shards(view, previous);
  return view;
}

// The Gray code visits every set of servers, and adds or removes one in each step.
TEST(ShardAssignment, IsEvenAndMovesOnlyTheShardsOfTheChangedServer) {
  View view = make_next_view({}, 1);
  for (uint32_t step = 2; step < 1U << kMaxLockServerCount; ++step) {
    const uint32_t live_server_mask = step ^ (step >> 1);
    const auto changed_id = static_cast<uint32_t>(std::countr_zero(step));
    const View previous = std::exchange(view, make_next_view(view, live_server_mask));
    std::array<uint32_t, kMaxLockServerCount> shard_counts{};
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      const ShardEntry entry = view.shards[shard];
      ++shard_counts[entry.lock_server];
      const bool is_affected =
          entry.lock_server == changed_id || previous.shards[shard].lock_server == changed_id;
      ASSERT_EQ(entry.epoch, is_affected ? view.epoch : previous.shards[shard].epoch);
    }
    const uint32_t min_count = kShardCount / std::popcount(live_server_mask);
    for (uint32_t server_id = 0; server_id < kMaxLockServerCount; ++server_id) {
      const bool is_live = view.lock_server_instances[server_id] != 0;
      ASSERT_GE(shard_counts[server_id], is_live ? min_count : 0);
      ASSERT_LE(shard_counts[server_id], is_live ? min_count + 1 : 0);
    }
  }
}

}  // namespace
}  // namespace tandemfs
