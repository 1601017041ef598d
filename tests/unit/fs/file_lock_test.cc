#include <fmt/format.h>

#include <deque>

#include "counters.h"
#include "file_system_fixture.h"
#include "fs/file_locks.h"
#include "lock/range_set.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using enum FileLockType;

// An open file description of one process.
struct Descriptor {
  uint32_t node = 0;
  OpenFile file;
};

struct PendingLock {
  TaskScope interruption;
  std::optional<int> error;
};

class FileLockTest : public FileSystemTest {
 protected:
  FileLockTest() : FileSystemTest({.node_count = 3}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    inode = create_file(0, root, "file", "initial");
    ASSERT_TRUE(lookup(1, root, "file"));
    ASSERT_TRUE(lookup(2, root, "file"));
  }
  void TearDown() override {
    FileSystemTest::TearDown();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host);
    }
  }

  FileLocks& get_locks(uint32_t node) { return get_node(node).get_file_locks(); }
  Descriptor open(uint32_t node, uint64_t owner) {
    return {node, {get_locks(node).create_handle(), owner}};
  }
  FileLockRequest make_request(Descriptor descriptor, FileLockType type, ByteRange range) const {
    return {inode, descriptor.file.handle, kind, {descriptor.file.lock_owner, range, 77, type}};
  }
  int try_lock(Descriptor descriptor, FileLockType type, ByteRange range = {}) {
    return get_error(
        run(descriptor.node,
            get_locks(descriptor.node).set_lock(make_request(descriptor, type, range))));
  }
  PendingLock& start_lock(Descriptor descriptor, FileLockType type, ByteRange range = {}) {
    const auto wait = [](FileLocks& locks, FileLockRequest request, PendingLock& state) -> Task<> {
      state.error = get_error(co_await locks.set_lock(request, &state.interruption));
    };
    PendingLock& pending = pending_locks.emplace_back();
    cluster.spawn_client(descriptor.node, wait(get_locks(descriptor.node),
                                               make_request(descriptor, type, range), pending));
    simulator.run_for(50ms);
    return pending;
  }
  std::optional<FileLock> find_conflict(Descriptor descriptor, FileLockType type, ByteRange range) {
    return run(descriptor.node,
               get_locks(descriptor.node).find_conflict(make_request(descriptor, type, range)))
        .value();
  }
  int write_through(Descriptor descriptor, std::string_view content) {
    return get_error(run(
        descriptor.node,
        get_node(descriptor.node).write(caller, inode, 0, as_byte_span(content), descriptor.file)));
  }
  int close(Descriptor descriptor) {
    return get_error(
        run(descriptor.node, get_locks(descriptor.node).close_descriptor(inode, descriptor.file)));
  }
  void release(Descriptor descriptor) {
    ASSERT_TRUE(run(descriptor.node,
                    get_locks(descriptor.node).release_handle(inode, descriptor.file.handle)));
  }
  void isolate_first_node() {
    expect_faults();
    simulator.get_network().isolate("node0");
    simulator.run_for(3s);
  }

  InodeId inode;
  FileLockKind kind = FileLockKind::kByteRange;
  std::deque<PendingLock> pending_locks;
};

TEST(RangeSetTest, MatchesAnArrayOfBytes) {
  constexpr uint64_t kByteCount = 24;
  Random random(1);
  RangeSet ranges;
  std::array<FileLockType, kByteCount> expected{};
  for (int step = 0; step < 20'000; ++step) {
    const uint64_t start = random.draw_below(kByteCount);
    const ByteRange range{start, start + 1 + random.draw_below(kByteCount - start)};
    const auto type = static_cast<FileLockType>(random.draw_below(3));
    const bool raises = random.draw_below(2) == 0;
    raises ? ranges.raise_type(range, type) : ranges.lower_type(range, type);
    for (uint64_t offset = range.start; offset < range.end; ++offset) {
      expected[offset] =
          raises ? std::max(expected[offset], type) : std::min(expected[offset], type);
    }
    std::optional<FileLockType> previous_type;
    for (const auto& segment : ranges.list_segments({0, kByteCount})) {
      ASSERT_NE(std::exchange(previous_type, segment.type), segment.type);
      for (uint64_t offset = segment.range.start; offset < segment.range.end; ++offset) {
        ASSERT_EQ(segment.type, expected[offset]);
      }
    }
  }
}

TEST_F(FileLockTest, RangesConflictBetweenNodesAndBetweenOwnersOfOneNode) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive, {10, 40}), 0);
  ASSERT_EQ(try_lock(holder, kShared, {10, 20}), 0);
  ASSERT_EQ(try_lock(holder, kUnlocked, {25, 30}), 0);
  for (const Descriptor other : {open(0, 2), open(1, 1)}) {
    EXPECT_EQ(try_lock(other, kExclusive, {19, 20}), EAGAIN);
    EXPECT_EQ(try_lock(other, kShared, {0, 21}), EAGAIN);
    EXPECT_EQ(try_lock(other, kShared, {0, 20}), 0);
    EXPECT_EQ(try_lock(other, kExclusive, {25, 30}), 0);
    const FileLock conflict = find_conflict(other, kShared, {35, 36}).value_or(FileLock());
    EXPECT_EQ(conflict.range, (ByteRange{30, 40}));
    EXPECT_EQ(conflict.type, kExclusive);
    EXPECT_EQ(conflict.process_id, other.node == 0 ? 77U : 0U);
    EXPECT_EQ(close(other), 0);
  }
  EXPECT_FALSE(find_conflict(holder, kExclusive, {}));
  kind = FileLockKind::kFlock;
  EXPECT_EQ(try_lock(open(1, 3), kExclusive), 0);
}

TEST_F(FileLockTest, WaitersAreServedInArrivalOrderAndCanBeInterrupted) {
  const std::array descriptors = {open(0, 1), open(2, 1), open(1, 1), open(0, 2)};
  ASSERT_EQ(try_lock(descriptors[0], kExclusive), 0);
  const PendingLock& first = start_lock(descriptors[1], kExclusive);
  PendingLock& second = start_lock(descriptors[2], kExclusive);
  const PendingLock& third = start_lock(descriptors[3], kExclusive);
  ASSERT_EQ(try_lock(descriptors[0], kUnlocked), 0);
  {
    const Scheduler::Activation activation(get_process(1));
    second.interruption.close();
  }
  simulator.run_for(1s);
  EXPECT_EQ(first.error, 0);
  EXPECT_EQ(second.error, EINTR);
  EXPECT_EQ(third.error, std::nullopt);
  ASSERT_EQ(close(descriptors[1]), 0);
  simulator.run_for(50ms);
  EXPECT_EQ(third.error, 0);
}

TEST_F(FileLockTest, CycleAcrossThreeNodesFailsItsLastRequest) {
  const std::array descriptors = {open(0, 1), open(1, 1), open(2, 1)};
  for (uint64_t index = 0; index < 3; ++index) {
    ASSERT_EQ(try_lock(descriptors[index], kExclusive, {index, index + 1}), 0);
  }
  const PendingLock& first = start_lock(descriptors[0], kShared, {1, 2});
  const PendingLock& second = start_lock(descriptors[1], kShared, {2, 3});
  EXPECT_EQ(start_lock(descriptors[2], kShared, {0, 1}).error, EDEADLK);
  ASSERT_EQ(close(descriptors[2]), 0);
  simulator.run_for(50ms);
  EXPECT_EQ(first.error, std::nullopt);
  EXPECT_EQ(second.error, 0);
}

TEST_F(FileLockTest, TwoFlockConversionsDoNotDeadlock) {
  kind = FileLockKind::kFlock;
  const std::array descriptors = {open(0, 1), open(1, 1)};
  ASSERT_EQ(try_lock(descriptors[0], kShared), 0);
  ASSERT_EQ(try_lock(descriptors[1], kShared), 0);
  const PendingLock& first = start_lock(descriptors[0], kExclusive);
  EXPECT_EQ(start_lock(descriptors[1], kExclusive).error, 0);
  release(descriptors[1]);
  simulator.run_for(50ms);
  EXPECT_EQ(first.error, 0);
}

TEST_F(FileLockTest, LockIsFreeOnceCloseHasReturnedAlthoughReleaseIsLate) {
  kind = FileLockKind::kFlock;
  const Descriptor holder{0, {get_locks(0).create_handle(), 1}};
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  ASSERT_EQ(close(holder), 0);
  EXPECT_EQ(try_lock(open(1, 1), kExclusive), EAGAIN) << "a duplicate is still open";
  ASSERT_EQ(close(holder), 0);
  cluster.spawn_client(0, [](FileLocks& locks, InodeId id, uint64_t handle) -> Task<> {
    co_await sleep_for(30ms);
    std::ignore = co_await locks.release_handle(id, handle);
  }(get_locks(0), inode, holder.file.handle));
  EXPECT_EQ(try_lock(open(1, 1), kExclusive), 0);
  EXPECT_FALSE(get_locks(0).has_lock_state(inode));
}

TEST_F(FileLockTest, LocksOfADeadNodeAreReleased) {
  expect_faults();
  ASSERT_EQ(try_lock(open(0, 1), kExclusive), 0);
  const PendingLock& waiter = start_lock(open(1, 1), kExclusive);
  cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
  simulator.run_for(3s);
  EXPECT_EQ(waiter.error, 0);
}

TEST_F(FileLockTest, LocksAndWaitersSurviveTheFailureOfEveryLockServer) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive, {0, 10}), 0);
  const PendingLock& waiter = start_lock(open(1, 1), kShared);
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.kill_process({Role::kLockServer, index % 2}, KillMode::kHost);
    EXPECT_EQ(try_lock(open(2, 1), kShared), EAGAIN);
    simulator.run_for(3s);
    mount_all_nodes();
    simulator.run_for(3s);
  }
  EXPECT_EQ(waiter.error, std::nullopt);
  EXPECT_EQ(write_through(holder, "written"), 0);
  ASSERT_EQ(try_lock(holder, kUnlocked), 0);
  simulator.run_for(50ms);
  EXPECT_EQ(waiter.error, 0);
}

TEST_F(FileLockTest, WritesBeforeAnUnlockSurviveTheNode) {
  expect_faults();
  const InodeId other = create_file(0, root, "other", "old");
  ASSERT_TRUE(sync(0, other));
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  ASSERT_TRUE(write(0, other, 0, "new"));
  ASSERT_EQ(try_lock(holder, kUnlocked), 0);
  cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
  EXPECT_EQ(read_path(1, root, "other"), "new");
}

TEST_F(FileLockTest, WritesOfAnOpenBatchBeforeAnUnlockSurviveTheNode) {
  expect_faults();
  const Descriptor holder = open(0, 1);
  const std::string part(64 * kKibibyte, 'x');
  const InodeId large = create_file(0, root, "large");
  const auto count_batched_bytes = [] { return get_counter("fs.write_batch_bytes"); };
  uint64_t size = 0;
  // In the first round the batch's redo is the last of the log, and in the second it is not.
  for (const bool has_later_write : {false, true}) {
    ASSERT_EQ(try_lock(holder, kExclusive), 0);
    for (const uint64_t initial_bytes = count_batched_bytes();
         count_batched_bytes() == initial_bytes; size += part.size()) {
      ASSERT_TRUE(write(0, large, size, part));
    }
    ASSERT_TRUE(!has_later_write || write_through(holder, "written") == 0);
    ASSERT_EQ(try_lock(holder, kUnlocked), 0);
  }
  cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
  EXPECT_EQ(lookup(1, root, "large").value().size, size);
}

TEST_F(FileLockTest, FencedHolderCannotWriteAndItsWriteIsNotRedone) {
  const Descriptor holder = open(0, 1);
  const Descriptor sibling = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  ASSERT_EQ(write_through(holder, "dropped"), 0);
  isolate_first_node();
  const Descriptor successor = open(1, 1);
  ASSERT_EQ(try_lock(successor, kExclusive), 0);
  simulator.get_network().heal_all();

  EXPECT_EQ(write_through(holder, "refused"), EIO);
  EXPECT_EQ(get_error(rename(0, root, "file", root, "published")), EIO);
  EXPECT_EQ(try_lock(holder, kShared), EIO);
  EXPECT_EQ(close(holder), EIO);
  EXPECT_EQ(read(1, inode), "initial");
  ASSERT_EQ(close(successor), 0);

  ASSERT_EQ(try_lock(sibling, kExclusive), 0);
  EXPECT_EQ(write_through(sibling, "current"), 0);
  EXPECT_EQ(write_through(holder, "refused"), EIO);
  EXPECT_EQ(read(1, inode), "current");
}

TEST_F(FileLockTest, WriteThatStallsAcrossTheFenceFailsThroughEveryDescriptorOfTheHolder) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  expect_faults();
  simulator.get_network().isolate("node0");
  std::optional<int> error;
  cluster.spawn_client(
      0, [](Task<Result<WriteResult>> write, std::optional<int>& output) -> Task<> {
        output = get_error(co_await write);
      }(get_node(0).write(caller, inode, 0, as_byte_span("refused"), open(0, 1).file), error));
  simulator.run_for(3s);
  simulator.get_network().heal_all();
  simulator.run_for(3s);
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(get_error(set_attributes(0, inode, {.size = 0, .file = holder.file})), EIO);
  EXPECT_EQ(read(1, inode), "initial");
  EXPECT_EQ(write_through(open(0, 2), "another"), 0);
  EXPECT_EQ(close(holder), 0);
  release(holder);
  EXPECT_FALSE(get_locks(0).has_lock_state(inode));
}

TEST_F(FileLockTest, WaiterKeepsWaitingAcrossItsOwnFence) {
  const Descriptor holder = open(1, 1);
  const Descriptor descriptor = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  const PendingLock& waiter = start_lock(descriptor, kExclusive);
  isolate_first_node();
  simulator.get_network().heal_all();
  simulator.run_for(3s);
  EXPECT_EQ(waiter.error, std::nullopt);
  ASSERT_EQ(close(holder), 0);
  simulator.run_for(50ms);
  EXPECT_EQ(waiter.error, 0);
  EXPECT_EQ(write_through(descriptor, "written"), 0);
}

// What the threads of one owner know that it holds.
struct KnownLocks {
  std::array<FileLockType, 6> types{};
  uint64_t started_lowering_count = 0;
  uint64_t finished_lowering_count = 0;
};

class RandomFileLockTest : public FileLockTest, public testing::WithParamInterface<uint64_t> {
 protected:
  Task<> run_thread(Descriptor descriptor, KnownLocks& known) {
    while (!is_stopping) {
      const uint64_t start = random.draw_below(known.types.size());
      const ByteRange range{start, random.draw_between(start + 1, known.types.size())};
      const auto type = static_cast<FileLockType>(random.draw_below(3));
      const std::span types = std::span(known.types).subspan(start, range.end - start);
      const bool has_no_earlier_lowering =
          known.started_lowering_count == known.finished_lowering_count;
      const uint64_t lowering_count = known.started_lowering_count += type == kExclusive ? 0 : 1;
      for (FileLockType& known_type : types) {
        known_type = std::min(known_type, type);
      }
      const Status status = co_await set_lock_with_timeout(descriptor, type, range);
      known.finished_lowering_count += type == kExclusive ? 0 : 1;
      ++outcome_counts[get_error(status)];
      if (status && has_no_earlier_lowering && known.started_lowering_count == lowering_count) {
        std::ranges::fill(types, type);
        check_exclusion();
      }
      co_await sleep_for(random.draw_duration({}, 5ms));
    }
    ++stopped_count;
  }

  Task<Status> set_lock_with_timeout(Descriptor descriptor, FileLockType type, ByteRange range) {
    TaskScope interruption;
    TaskScope timer;
    timer.spawn(detail::close_scope_after(interruption, random.draw_duration({}, 3ms)));
    co_return co_await get_locks(descriptor.node)
        .set_lock(make_request(descriptor, type, range),
                  random.draw_chance(0.3) ? nullptr : &interruption);
  }

  void check_exclusion() const {
    for (size_t offset = 0; offset < owners[0].types.size(); ++offset) {
      const auto count_holders = [&](FileLockType type) {
        return std::ranges::count(owners, type,
                                  [&](const auto& owner) { return owner.types[offset]; });
      };
      EXPECT_LE(count_holders(kExclusive) + (count_holders(kShared) > 0 ? 1 : 0), 1);
    }
  }

  Random random{GetParam()};
  std::array<KnownLocks, 4> owners;
  std::map<int, uint64_t> outcome_counts;
  bool is_stopping = false;
  size_t stopped_count = 0;
};

TEST_P(RandomFileLockTest, ThreadsThatShareOwnersKeepExclusionAndLeakNothing) {
  std::vector<Descriptor> descriptors;
  for (uint32_t index = 0; index < owners.size(); ++index) {
    descriptors.push_back(open(index % 3, index + 1));
    cluster.spawn_client(index % 3, run_thread(descriptors.back(), owners[index]));
    cluster.spawn_client(index % 3, run_thread(descriptors.back(), owners[index]));
  }
  for (int step = 0; step < 30; ++step) {
    simulator.run_for(random.draw_duration(50ms, 200ms));
    const HostId server{Role::kLockServer, static_cast<uint32_t>(random.draw_below(2))};
    if (step == 10) {
      cluster.kill_process(server);
      simulator.run_for(3s);
      mount_all_nodes();
    } else {
      simulator.get_network().reset_connections(fmt::format("node{}", step % 3), server.get_name());
    }
  }
  is_stopping = true;
  ASSERT_TRUE(simulator.run_until([this] { return stopped_count == 2 * owners.size(); }));
  for (const Descriptor descriptor : descriptors) {
    EXPECT_EQ(close(descriptor), 0);
  }
  EXPECT_EQ(try_lock(open(2, 99), kExclusive), 0);
  EXPECT_THAT(outcome_counts,
              testing::UnorderedElementsAre(testing::Key(0), testing::Key(EINTR),
                                            testing::Key(EAGAIN), testing::Key(EDEADLK)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFileLockTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace tandemfs
