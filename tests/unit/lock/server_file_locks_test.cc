// The work and the answers of one shard's file locks, without a network.

#include "lock/server_file_locks.h"

#include <gmock/gmock.h>

#include "counters.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using enum FileLockOperation;
using enum FileLockType;

uint64_t get_comparison_count() { return get_counter("lock.server.file_lock_comparisons"); }

class ServerFileLocksTest : public testing::Test {
 protected:
  // Reports `holds` and queues `waits` as after a restart of the server, and opens the shard.
  Task<> restart_shard(std::vector<FileLock> holds, std::vector<FileLock> waits) {
    replies.clear();
    ServerFileLocks locks(
        [this](uint32_t, const FileLockMessage& reply) {
          if (reply.operation == kProbe) {
            probes.push_back(reply);
          } else {
            replies[reply.lock.owner] = reply.operation;
          }
        },
        ServerFileLocks::Slots().set(0).set(1));
    std::vector<FileLockMessage> report(holds.size());
    std::ranges::transform(holds, report.begin(),
                           [](const FileLock& lock) { return FileLockMessage{.lock = lock}; });
    locks.replace_holds(0, report);
    for (const FileLock& lock : waits) {
      EXPECT_TRUE(locks.handle_message(0, {.lock = lock, .operation = kWait}));
    }
    locks.replace_holds(1, {});
    uint64_t previous_count = get_comparison_count();
    locks.process_all_requests();
    for (size_t step = 0; step < 4 * waits.size() + 8; ++step) {
      for (FileLockMessage probe : std::exchange(probes, {})) {
        probe.operation = kConfirmHold;
        EXPECT_TRUE(locks.handle_message(0, probe));
      }
      const uint64_t count = get_comparison_count();
      max_comparisons_per_step =
          std::max(max_comparisons_per_step, count - std::exchange(previous_count, count));
      co_await sleep_for(Duration::zero());
    }
    co_await sleep_for(std::chrono::seconds(1));
    // An unanswered probe would hide a cycle that the search has found late.
    EXPECT_THAT(probes, testing::IsEmpty());
  }

  Simulator simulator{1};
  std::map<uint64_t, FileLockOperation> replies;  // By owner.
  std::vector<FileLockMessage> probes;
  uint64_t max_comparisons_per_step = 0;
};

constexpr uint64_t kOwnerCount = 500;

TEST_F(ServerFileLocksTest, ChainOfWaitersDoesNotBlockTheEventLoop) {
  std::vector<FileLock> holds;
  std::vector<FileLock> waits;
  for (uint64_t index = 1; index <= kOwnerCount; ++index) {
    const uint64_t owner = index % kOwnerCount;
    holds.push_back({.owner = owner, .range = {owner, owner + 1}, .type = kExclusive});
    waits.push_back({.owner = owner, .range = {index - 1, index}, .type = kExclusive});
  }
  simulator.run(restart_shard(holds, waits));
  EXPECT_THAT(replies, testing::ElementsAre(testing::Pair(0, kDeadlock)));
  EXPECT_LE(max_comparisons_per_step, 100 * kOwnerCount);
}

TEST_F(ServerFileLocksTest, WaitersThatShareAllHoldersDoNotBlockTheEventLoop) {
  std::vector<FileLock> holds;
  std::vector<FileLock> waits;
  // Each owner of a group waits for all owners of the previous group.
  for (uint64_t owner = 0; owner < 3 * kOwnerCount; ++owner) {
    const uint64_t start = owner / kOwnerCount * kOwnerCount;
    holds.push_back({.owner = owner, .range = {start, start + kOwnerCount}, .type = kShared});
    if (owner >= kOwnerCount) {
      const uint64_t offset = owner - kOwnerCount;
      waits.push_back({.owner = owner, .range = {offset, offset + 1}, .type = kExclusive});
    }
  }
  simulator.run(restart_shard(holds, waits));
  EXPECT_THAT(replies, testing::IsEmpty());
  EXPECT_LE(max_comparisons_per_step, 100 * holds.size());
}

// A node cancels a wait by one kRetain for each range of the owner and for each gap.
TEST_F(ServerFileLocksTest, RetainThatReleasesNothingExaminesNoHolder) {
  simulator.run([]() -> Task<> {
    ServerFileLocks locks([](uint32_t, const FileLockMessage&) {}, {});
    for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
      EXPECT_TRUE(locks.handle_message(
          0, {.lock = {.owner = owner, .type = kExclusive}, .operation = kWait}));
    }
    const uint64_t comparison_count = get_comparison_count();
    EXPECT_TRUE(locks.handle_message(0, {.lock = {.owner = 1}, .operation = kRetain}));
    EXPECT_EQ(get_comparison_count(), comparison_count);
    co_return;
  }());
}

// Returns the owners that `request` waits for, directly or through `blocked_requests`.
std::set<uint64_t> list_awaited_owners(const std::vector<FileLock>& holds,
                                       std::map<uint64_t, FileLock> blocked_requests,
                                       const FileLock& request) {
  std::set<uint64_t> owners;
  for (std::deque<FileLock> queue = {request}; !queue.empty(); queue.pop_front()) {
    for (const FileLock& hold : holds) {
      if (hold.owner != queue.front().owner && hold.range.overlaps(queue.front().range) &&
          std::max(hold.type, queue.front().type) == kExclusive) {
        owners.insert(hold.owner);
        if (const auto next = blocked_requests.extract(hold.owner)) {
          queue.push_back(next.mapped());
        }
      }
    }
  }
  return owners;
}

TEST_F(ServerFileLocksTest, GrantsAndDeadlocksMatchAnExhaustiveSearch) {
  constexpr uint64_t kRandomOwnerCount = 12;
  Random random(1);
  const auto draw_lock = [&](uint64_t owner) {
    const uint64_t start = random.draw_below(60);
    return FileLock{.owner = owner,
                    .range = {start, start + 1 + random.draw_below(6)},
                    .type = random.draw_chance(0.5) ? kShared : kExclusive};
  };
  for (int round = 0; round < 1000; ++round) {
    std::vector<FileLock> holds;
    for (uint64_t index = 0; index < 4 * kRandomOwnerCount; ++index) {
      if (const FileLock lock = draw_lock(index % kRandomOwnerCount);
          list_awaited_owners(holds, {}, lock).empty()) {
        holds.push_back(lock);
      }
    }
    std::vector<FileLock> waits;
    while (waits.size() < kRandomOwnerCount) {
      waits.push_back(draw_lock(waits.size()));
    }
    simulator.run(restart_shard(holds, waits));
    std::map<uint64_t, FileLock> blocked_requests;
    std::map<uint64_t, FileLockOperation> expected_replies;
    for (const FileLock& lock : waits) {
      const std::set<uint64_t> owners = list_awaited_owners(holds, blocked_requests, lock);
      if (owners.empty()) {
        expected_replies[lock.owner] = kSuccess;
        holds.push_back(lock);
      } else if (owners.contains(lock.owner)) {
        expected_replies[lock.owner] = kDeadlock;
      } else {
        blocked_requests[lock.owner] = lock;
      }
    }
    ASSERT_EQ(replies, expected_replies) << "round " << round;
  }
}

}  // namespace
}  // namespace tandemfs
