#include <fmt/format.h>

#include <deque>
#include <ranges>

#include "counters.h"
#include "file_system_fixture.h"
#include "fs/coherence/file_locks.h"
#include "lock/range_set.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using enum FileLockType;

// An open file description of one process, whose only thread has its lock owner as its ID.
struct Descriptor {
  uint32_t node = 0;
  OpenFile file;
};

struct PendingLock {
  TaskScope interruption;
  std::optional<int> error;
};

// Has one thread, and never exits.
struct FakeProcess final : CallerProcess {
  uint32_t get_id() const override { return id; }
  uint64_t get_open_ticks() const override { return 0; }
  std::set<uint32_t> list_thread_ids() const override { return {id}; }
  bool has_thread(uint32_t thread_id) const override { return thread_id == id; }
  bool has_later_descendant(uint32_t /*thread_id*/) const override { return false; }
  bool send_kill_signal() override { return !std::exchange(is_killed, true); }

  uint32_t id = 0;
  std::set<uint64_t> handles;
  bool is_killed = false;
};

struct FakeInspector final : ProcessInspector {
  std::set<uint32_t> list_process_ids() const override {
    const auto ids = processes | std::views::keys;
    return {ids.begin(), ids.end()};
  }
  std::shared_ptr<CallerProcess> open_process(uint32_t thread_id) override {
    return processes.contains(thread_id) ? processes.at(thread_id) : nullptr;
  }
  Task<std::optional<ProcessSnapshot>> inspect_process(
      uint32_t thread_id, std::set<uint64_t> /*inode_numbers*/) override {
    co_await sleep_for(1ms);
    co_return ProcessSnapshot{processes.at(thread_id)->handles};
  }
  Task<std::optional<bool>> has_mapping(uint32_t /*thread_id*/,
                                        std::set<uint64_t> /*inode_numbers*/) override {
    co_return false;
  }
  FakeProcess& get_process(uint32_t id) {
    FakeProcess& process =
        *processes.try_emplace(id, std::make_shared<FakeProcess>()).first->second;
    process.id = id;
    return process;
  }

  std::map<uint32_t, std::shared_ptr<FakeProcess>> processes;
};

class FileLockTest : public FileSystemTest {
 protected:
  FileLockTest() : FileSystemTest({.node_count = 3}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    inode = create_file(0, root, "file", "initial");
    ASSERT_TRUE(lookup(1, root, "file"));
    ASSERT_TRUE(lookup(2, root, "file"));
    for (uint32_t node = 0; node < 3; ++node) {
      get_locks(node).get_lost_locks().set_process_inspector(inspectors[node]);
    }
  }
  void TearDown() override {
    FileSystemTest::TearDown();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host);
    }
  }

  FileLocks& get_locks(uint32_t node) { return get_node(node).get_file_locks(); }
  Descriptor open(uint32_t node, uint64_t owner) {
    const uint64_t handle = get_locks(node).create_handle();
    inspectors[node].get_process(owner).handles.insert(handle);
    return {node, {handle, owner}};
  }
  FakeProcess& get_owner(Descriptor descriptor) {
    return inspectors[descriptor.node].get_process(descriptor.file.lock_owner);
  }
  FileLockRequest make_request(Descriptor descriptor, FileLockType type, ByteRange range) const {
    const auto process_id = static_cast<uint32_t>(descriptor.file.lock_owner);
    return {.inode = inode,
            .handle = descriptor.file.handle,
            .kind = kind,
            .lock = {descriptor.file.lock_owner, range, process_id, type},
            .thread_id = process_id};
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
  Task<int> write_as_owner(Descriptor descriptor, InodeId target, uint64_t offset,
                           std::string content) {
    const Credentials writer{.thread_id = static_cast<uint32_t>(descriptor.file.lock_owner)};
    co_return get_error(co_await get_node(descriptor.node)
                            .write(writer, target, offset, as_byte_span(content), descriptor.file));
  }
  int write_through(Descriptor descriptor, const std::string& content) {
    return run(descriptor.node, write_as_owner(descriptor, inode, 0, content));
  }
  Task<int> close_as_owner(Descriptor descriptor) {
    const auto thread_id = static_cast<uint32_t>(descriptor.file.lock_owner);
    get_owner(descriptor).handles.erase(descriptor.file.handle);
    Task<Status> closing =
        get_locks(descriptor.node)
            .close_descriptor(inode, {thread_id, 0, descriptor.file},
                              std::bind_front(&FileLockTest::wait_for_queued_release, this));
    co_return get_error(co_await closing);
  }
  Task<> wait_for_queued_release() const {
    while (has_queued_release) {
      co_await sleep_for(1ms);
    }
  }
  int close(Descriptor descriptor) { return run(descriptor.node, close_as_owner(descriptor)); }
  // The result is set when `call` has returned on node 0.
  const std::optional<int>& start_call(Task<int> call) {
    std::optional<int>& error = pending_locks.emplace_back().error;
    cluster.spawn_client(0, [](Task<int> task, std::optional<int>& output) -> Task<> {
      output = co_await task;
    }(std::move(call), error));
    return error;
  }
  void release(Descriptor descriptor) {
    ASSERT_TRUE(run(descriptor.node,
                    get_locks(descriptor.node).release_handle(inode, descriptor.file.handle)));
  }
  void isolate_first_node() {
    expect_faults();
    simulator.get_network().isolate("node0");
    wait_for_file_lock_release();
  }
  void take_lock_from_isolated_node() {
    isolate_first_node();
    const Descriptor successor = open(1, 1);
    ASSERT_EQ(try_lock(successor, kExclusive), 0);
    ASSERT_EQ(try_lock(successor, kUnlocked), 0);
  }
  void heal_network() {
    simulator.get_network().heal_all();
    simulator.run_for(3s);
  }

  InodeId inode;
  std::array<FakeInspector, 3> inspectors;  // By node.
  bool has_queued_release = false;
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
    ASSERT_EQ(ranges.has_exclusive_segment(), std::ranges::max(expected) == kExclusive);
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
    EXPECT_EQ(conflict.process_id, other.node == 0 ? 1U : 0U);
    EXPECT_EQ(close(other), 0);
  }
  EXPECT_FALSE(find_conflict(holder, kExclusive, {}));
  kind = FileLockKind::kFlock;
  EXPECT_EQ(try_lock(open(1, 3), kExclusive), 0);
}

TEST_F(FileLockTest, QueryWithoutALockTypeFindsOnlyTheOwnersLock) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kShared, {10, 20}), 0);
  ASSERT_EQ(try_lock(holder, kExclusive, {30, 40}), 0);
  const FileLock first = find_conflict(holder, kUnlocked, {15, 35}).value_or(FileLock());
  EXPECT_EQ(std::pair(first.range, first.type), std::pair(ByteRange{10, 20}, kShared));
  const FileLock second = find_conflict(holder, kUnlocked, {20, 35}).value_or(FileLock());
  EXPECT_EQ(std::pair(second.range, second.type), std::pair(ByteRange{30, 40}, kExclusive));
  EXPECT_FALSE(find_conflict(holder, kUnlocked, {20, 30}));
  EXPECT_FALSE(find_conflict(open(0, 2), kUnlocked, {}));
  EXPECT_FALSE(find_conflict(open(1, 1), kUnlocked, {}));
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
  has_queued_release = true;
  cluster.spawn_client(
      0, [](FileLocks& locks, InodeId id, uint64_t handle, bool& is_queued) -> Task<> {
        co_await sleep_for(10s);
        is_queued = false;
        std::ignore = co_await locks.release_handle(id, handle);
      }(get_locks(0), inode, holder.file.handle, has_queued_release));
  EXPECT_EQ(try_lock(open(1, 1), kExclusive), 0);
  EXPECT_FALSE(get_locks(0).has_lock_state(inode));
}

TEST_F(FileLockTest, LocksOfADeadNodeAreReleased) {
  expect_faults();
  ASSERT_EQ(try_lock(open(0, 1), kExclusive), 0);
  const PendingLock& waiter = start_lock(open(1, 1), kExclusive);
  cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
  wait_for_file_lock_release();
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

TEST_F(FileLockTest, FencedHolderCannotWriteAndItsReturnedWriteStays) {
  const Descriptor holder = open(0, 1);
  const Descriptor sibling = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  ASSERT_EQ(write_through(holder, "durable"), 0);
  isolate_first_node();
  const Descriptor successor = open(1, 1);
  ASSERT_EQ(try_lock(successor, kExclusive), 0);
  simulator.get_network().heal_all();

  EXPECT_EQ(write_through(holder, "refused"), EIO);
  EXPECT_EQ(try_lock(holder, kShared), EIO);
  EXPECT_EQ(close(holder), 0);
  EXPECT_EQ(read(1, inode), "durable");
  ASSERT_EQ(close(successor), 0);

  EXPECT_TRUE(get_owner(holder).is_killed);
  EXPECT_EQ(try_lock(sibling, kExclusive), EIO);
  EXPECT_EQ(write_through(sibling, "refused"), EIO);
  const Descriptor unrelated = open(0, 2);
  ASSERT_EQ(try_lock(unrelated, kExclusive), 0);
  EXPECT_EQ(write_through(unrelated, "current"), 0);
  EXPECT_EQ(read(1, inode), "current");
}

TEST_F(FileLockTest, WriteThatStallsAcrossTheFenceFailsThroughEveryDescriptorOfTheHolder) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  simulator.get_network().isolate("node0");
  const auto& error = start_call(write_as_owner(open(0, 1), inode, 0, "refused"));
  take_lock_from_isolated_node();
  heal_network();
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

TEST_F(FileLockTest, LockLossKeepsTheReturnedWritesOfEveryProcess) {
  kind = FileLockKind::kFlock;
  std::vector<InodeId> files;
  for (const char* name : {"holder", "closing holder", "unrelated"}) {
    files.push_back(create_file(0, root, name, "old"));
    ASSERT_TRUE(sync(0, files.back()));
  }
  // The owner of a flock is the description, which no write names.
  const std::array holders = {open(0, 1), open(0, 2)};
  for (const Descriptor holder : holders) {
    ASSERT_EQ(try_lock({0, {holder.file.handle, 100 + holder.file.handle}}, kShared), 0);
  }
  const std::array writers = {open(0, 1), open(0, 2), open(0, 3)};
  for (size_t index = 0; index < files.size(); ++index) {
    ASSERT_EQ(run(0, write_as_owner(writers[index], files[index], 0, "new")), 0);
  }
  take_lock_from_isolated_node();
  const auto& close_error = start_call(close_as_owner(holders[1]));
  heal_network();
  EXPECT_EQ(close_error, 0);
  for (const InodeId file : files) {
    EXPECT_EQ(read(0, file), "new");
  }
}

TEST_F(FileLockTest, RenameThatStallsAcrossTheFenceFailsOnlyForTheHolder) {
  create_file(1, root, "other");
  ASSERT_EQ(try_lock(open(0, 1), kShared), 0);
  open(0, 2);
  const auto rename_as_thread = [this](uint32_t thread_id, std::string name) -> Task<int> {
    const Credentials thread{.thread_id = thread_id};
    co_return get_error(
        co_await get_node(0).rename(thread, root, name, root, name + ".new", RenameMode::kReplace));
  };
  simulator.get_network().isolate("node0");
  const auto& holder_error = start_call(rename_as_thread(1, "file"));
  const auto& unrelated_error = start_call(rename_as_thread(2, "other"));
  take_lock_from_isolated_node();
  heal_network();
  EXPECT_EQ(holder_error, EIO);
  EXPECT_EQ(unrelated_error, 0);
  EXPECT_TRUE(lookup(1, root, "file"));
}

TEST_F(FileLockTest, UnlockDoesNotEndALoss) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive, {0, 10}), 0);
  take_lock_from_isolated_node();
  heal_network();
  ASSERT_EQ(try_lock(open(1, 1), kExclusive, {0, 10}), 0);
  EXPECT_EQ(try_lock(holder, kUnlocked, {0, 10}), EIO);
  EXPECT_EQ(write_through(holder, "refused"), EIO);
  EXPECT_EQ(try_lock(holder, kShared, {20, 30}), EIO);
}

TEST_F(FileLockTest, UnlockOfALostLockKeepsItsReturnedWrite) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  ASSERT_EQ(write_through(open(0, 1), "durable"), 0);
  take_lock_from_isolated_node();
  heal_network();
  EXPECT_EQ(try_lock(holder, kUnlocked), EIO);
  EXPECT_EQ(close(holder), 0);
  EXPECT_FALSE(get_locks(0).has_lock_state(inode));
  EXPECT_EQ(read(1, inode), "durable");
}

TEST_F(FileLockTest, FenceCostsOnlyTheLocksThatAnotherNodeFoundFree) {
  const std::array holders = {open(0, 1), open(0, 2), open(0, 3), open(0, 4)};
  for (uint64_t index = 0; index < holders.size(); ++index) {
    ASSERT_EQ(try_lock(holders[index], index == 1 ? kShared : kExclusive, {index, index + 1}), 0);
  }
  ASSERT_EQ(write_through(holders[0], "written"), 0);
  isolate_first_node();
  const Descriptor other = open(1, 1);
  ASSERT_EQ(try_lock(other, kShared, {1, 3}), 0);
  ASSERT_FALSE(find_conflict(other, kShared, {3, 4}));
  ASSERT_EQ(close(other), 0);
  for (int fence_count = 1; fence_count <= 2; ++fence_count) {
    heal_network();
    EXPECT_EQ(read(1, inode), "written");
    for (uint64_t index = 0; index < holders.size(); ++index) {
      const bool is_kept = index < 2;
      EXPECT_EQ(write_through(holders[index], "written"), is_kept ? 0 : EIO);
      EXPECT_EQ(get_owner(holders[index]).is_killed, !is_kept);
      EXPECT_EQ(find_conflict(other, kExclusive, {index, index + 1}).has_value(), is_kept);
    }
    isolate_first_node();
  }
}

TEST_F(FileLockTest, RestartsDoNotRestoreALockThatWasReassigned) {
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  const PendingLock& successor = start_lock(open(1, 1), kExclusive);
  expect_faults();
  simulator.get_network().isolate("node0");
  ASSERT_TRUE(simulator.run_until([&] { return successor.error == 0; }));
  for (const HostId host : {kBlockServerHost, {Role::kLockServer, 0}, {Role::kLockServer, 1}}) {
    cluster.kill_process(host, KillMode::kHost);
  }
  cluster.get_disk().lose_power();
  simulator.get_network().heal_all();
  mount_all_nodes();
  EXPECT_EQ(write_through(holder, "refused"), EIO);
}

TEST_F(FileLockTest, LocksOfANodeThatDiedWithTheBlockServerAreReleased) {
  expect_faults();
  ASSERT_EQ(try_lock(open(0, 1), kExclusive), 0);
  const PendingLock& waiter = start_lock(open(1, 1), kExclusive);
  cluster.kill_process({Role::kNode, 0});
  cluster.kill_process(kBlockServerHost);
  cluster.start_process(kBlockServerHost);
  simulator.run_for(3s);
  EXPECT_EQ(waiter.error, 0);
}

TEST_F(FileLockTest, LocksSurviveALongOutageOfAllLockServers) {
  expect_faults();
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  const PendingLock& waiter = start_lock(open(1, 1), kShared);
  const uint64_t rejoin_count = get_counter("fs.rejoins");
  cluster.kill_process({Role::kLockServer, 0});
  cluster.kill_process({Role::kLockServer, 1});
  simulator.run_for(20s);
  cluster.start_all_processes();
  simulator.run_for(5s);
  EXPECT_GT(get_counter("fs.rejoins"), rejoin_count);
  EXPECT_EQ(waiter.error, std::nullopt);
  EXPECT_EQ(write_through(holder, "written"), 0);
}

TEST_F(FileLockTest, LiveNodeThatCannotRejoinLosesItsLocks) {
  expect_faults();
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  const PendingLock& waiter = start_lock(open(1, 1), kShared);
  simulator.get_network().reset_connections("node0", "block");
  simulator.get_network().partition("node0", "block");
  simulator.run_for(2s);
  wait_for_file_lock_release();
  EXPECT_EQ(waiter.error, 0);
  heal_network();
  EXPECT_EQ(write_through(holder, "refused"), EIO);
}

TEST_F(FileLockTest, WaitsAreInterruptibleWhileTheBlockServerIsDown) {
  expect_faults();
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  PendingLock& earlier_waiter = start_lock(open(1, 1), kExclusive);
  cluster.kill_process(kBlockServerHost);
  simulator.run_for(3s);
  PendingLock& later_waiter = start_lock(open(1, 2), kExclusive);
  for (PendingLock* waiter : {&earlier_waiter, &later_waiter}) {
    const Scheduler::Activation activation(get_process(1));
    waiter->interruption.close();
  }
  simulator.run_for(1ms);
  EXPECT_EQ(earlier_waiter.error, EINTR);
  simulator.run_for(3s);
  EXPECT_EQ(later_waiter.error, EINTR);
  cluster.start_process(kBlockServerHost);
  ASSERT_EQ(close(holder), 0);
  EXPECT_EQ(try_lock(open(2, 1), kExclusive), 0);
}

TEST_F(FileLockTest, CloseOfAFlockDoesNotWaitForTheBlockServer) {
  expect_faults();
  kind = FileLockKind::kFlock;
  const Descriptor holder = open(0, 1);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  cluster.kill_process(kBlockServerHost);
  simulator.run_for(3s);
  EXPECT_EQ(close(holder), 0);
  release(holder);
  cluster.start_process(kBlockServerHost);
  EXPECT_EQ(try_lock(open(1, 1), kExclusive), 0);
}

TEST_F(FileLockTest, WorkForManySharedFlocksIsLinear) {
  constexpr uint64_t kHolderCount = 16'000;
  kind = FileLockKind::kFlock;
  const auto count_steps = [] {
    return get_counter("lock.server.file_lock_comparisons") +
           get_counter("lock.client.file_lock_messages") +
           get_counter("fs.file_lock_holders_visited_at_close");
  };
  const uint64_t initial_step_count = count_steps();
  std::vector<Descriptor> holders;
  for (uint64_t index = 0; index < kHolderCount; ++index) {
    holders.push_back(open(0, 1));
    ASSERT_EQ(try_lock({0, {holders.back().file.handle, 2 + index}}, kShared), 0);
  }
  const PendingLock& waiter = start_lock(open(1, 1), kExclusive);
  for (const Descriptor holder : holders) {
    ASSERT_EQ(waiter.error, std::nullopt);
    ASSERT_EQ(close(holder), 0);
    release(holder);
  }
  simulator.run_for(50ms);
  EXPECT_EQ(waiter.error, 0);
  EXPECT_LE(count_steps() - initial_step_count, 8 * kHolderCount);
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

  // Runs two threads for each owner while `inject_fault` is called with each step.
  void run_threads(int step_count, const std::function<void(int)>& inject_fault) {
    std::vector<Descriptor> descriptors;
    for (uint32_t index = 0; index < owners.size(); ++index) {
      descriptors.push_back(open(index % 3, index + 1));
      cluster.spawn_client(index % 3, run_thread(descriptors.back(), owners[index]));
      cluster.spawn_client(index % 3, run_thread(descriptors.back(), owners[index]));
    }
    for (int step = 0; step < step_count; ++step) {
      simulator.run_for(random.draw_duration(50ms, 200ms));
      inject_fault(step);
    }
    // A deadlock is rare, so whether the steps include one depends on their timing.
    EXPECT_TRUE(simulator.run_until([this] { return outcome_counts.contains(EDEADLK); }));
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
  HostId draw_lock_server() {
    return {Role::kLockServer, static_cast<uint32_t>(random.draw_below(2))};
  }

  Random random{GetParam()};
  std::array<KnownLocks, 4> owners;
  std::map<int, uint64_t> outcome_counts;
  bool is_stopping = false;
  size_t stopped_count = 0;
};

TEST_P(RandomFileLockTest, ThreadsThatShareOwnersKeepExclusionAndLeakNothing) {
  run_threads(30, [this](int step) {
    const HostId server = draw_lock_server();
    if (step == 10) {
      cluster.kill_process(server);
      simulator.run_for(3s);
      mount_all_nodes();
    } else {
      simulator.get_network().reset_connections(fmt::format("node{}", step % 3), server.get_name());
    }
  });
}

TEST_P(RandomFileLockTest, BlockServerRestartsCostNoLock) {
  expect_faults();
  const uint64_t lost_holder_count = get_counter("fs.lost_file_lock_holders");
  const auto draw_kill_mode = [this] {
    return random.draw_chance(0.5) ? KillMode::kHost : KillMode::kProcess;
  };
  const auto kill_random_lock_server = [&] {
    if (random.draw_chance(0.4)) {
      cluster.kill_process(draw_lock_server(), draw_kill_mode());
    }
  };
  run_threads(8, [&](int /*step*/) {
    kill_random_lock_server();
    const KillMode mode = draw_kill_mode();
    cluster.kill_process(kBlockServerHost, mode);
    if (mode == KillMode::kHost) {
      cluster.get_disk().lose_power();
    }
    simulator.run_for(random.draw_duration({}, random.draw_chance(0.3) ? 15s : 100ms));
    cluster.start_process(kBlockServerHost);
    simulator.run_for(random.draw_duration({}, 300ms));
    kill_random_lock_server();
    simulator.run_for(random.draw_duration({}, random.draw_chance(0.5) ? 4s : 100ms));
    cluster.start_all_processes();
  });
  EXPECT_EQ(get_counter("fs.lost_file_lock_holders"), lost_holder_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFileLockTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace tandemfs
