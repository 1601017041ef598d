// Without any fault, one node's work on a large directory delays the calls of another.

#include <fmt/format.h>

#include "stall_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 3;

class LargeDirectoryStallTest : public SimulatedStallTest {
 protected:
  LargeDirectoryStallTest()
      : SimulatedStallTest({.node_count = kNodeCount,
                            .disk_bytes = 4 * kGibibyte,
                            .format = {},
                            .flush_latency = 1ms}) {}

  void SetUp() override {
    SimulatedStallTest::SetUp();
    directory = create_directory(0, root, "directory");
  }

  static std::string make_name(uint32_t node, size_t index) {
    return fmt::format("1700000000.M{}.host{}", index, node);
  }

  enum class Change : uint8_t { kCreate, kRemove, kRemoveAbsent };

  Task<Status> create_name(uint32_t node, size_t index) {
    const std::string name = make_name(node, index);
    const Attributes file =
        CO_TRY(co_await get_node(node).create(caller, directory, name, {.mode = S_IFREG}));
    get_node(node).drop_references(file.id, 1);
    co_return Status();
  }

  Task<Status> remove_name(uint32_t node, size_t index) {
    const std::string name = make_name(node, index);
    co_return co_await get_node(node).unlink(caller, directory, name);
  }

  Task<Status> remove_absent_name(uint32_t node, size_t index) {
    const Status status = co_await remove_name(node, SIZE_MAX - index);
    EXPECT_EQ(get_error(status), ENOENT);
    co_return Status();
  }

  // Applies `change` to the indexes below `name_count`, with `caller_count` calls in progress.
  std::vector<PendingCall> start_callers(uint32_t node, Change change, size_t name_count,
                                         size_t caller_count) {
    std::vector<PendingCall> callers;
    callers.reserve(caller_count);
    for (size_t first_index = 0; first_index < caller_count; ++first_index) {
      callers.push_back(
          start_call(node, run_caller(node, change, first_index, name_count, caller_count)));
    }
    return callers;
  }

  // Runs 128 callers on each of the nodes below `node_count` at once.
  void change_names(uint32_t node_count, Change change, size_t name_count) {
    std::vector<PendingCall> callers;
    for (uint32_t node = 0; node < node_count; ++node) {
      std::ranges::copy(start_callers(node, change, name_count, 128), std::back_inserter(callers));
    }
    wait_for_callers(callers);
  }

  void wait_for_callers(const std::vector<PendingCall>& callers) {
    for (const PendingCall& call : callers) {
      ASSERT_TRUE(wait_for_call(call));
    }
  }

  // Leaves no lock or page in a node or a lock server.
  void clear_caches() {
    simulator.run_for(10s);
    restart_after_power_loss();
    cluster.get_disk().set_latency({.minimum = 500us, .maximum = 1ms});
  }

  // Nodes 0 and 1 create `name_count` names each, and node 0 crashes. After its recovery, the links
  // of node 2, which calls stat, and of node 1, which scans if it has started the shared period,
  // have 2 Mbit/s. A scan thus takes as long as a far larger one.
  Duration measure_stat_after_crash(size_t name_count) {
    change_names(/*node_count=*/2, Change::kCreate, name_count);
    expect_faults();
    cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
    const PendingCall stat = start_call(2, get_node(2).get_attributes(directory));
    const uint64_t replay_count = get_counter("replay.journals");
    EXPECT_TRUE(simulator.run_until([&] { return get_counter("replay.journals") > replay_count; }));
    simulator.get_network().set_byte_time("node1", 4us);
    simulator.get_network().set_byte_time("node2", 4us);
    EXPECT_TRUE(wait_for_call(stat));
    return stat->duration;
  }

  InodeId directory;
  Duration longest_change{};

 private:
  Task<Status> run_caller(uint32_t node, Change change, size_t first_index, size_t name_count,
                          size_t stride) {
    for (size_t index = first_index; index < name_count; index += stride) {
      const Duration start_time = simulator.get_elapsed_time();
      Task<Status> call = change == Change::kCreate   ? create_name(node, index)
                          : change == Change::kRemove ? remove_name(node, index)
                                                      : remove_absent_name(node, index);
      CO_TRY(co_await call);
      longest_change = std::max(longest_change, simulator.get_elapsed_time() - start_time);
    }
    co_return Status();
  }
};

// As 48 threads with a batch of 128 removals each.
TEST_F(LargeDirectoryStallTest, MassRemovalStallsNoCreateOfAnotherNode) {
  constexpr size_t kNameCount = 6144;
  change_names(/*node_count=*/1, Change::kCreate, kNameCount);
  clear_caches();
  const auto removals = start_callers(0, Change::kRemove, kNameCount, kNameCount);
  simulator.run_for(100ms);
  const PendingCall create = start_create(1, directory, "message");
  ASSERT_TRUE(wait_for_call(create));
  wait_for_callers(removals);
  EXPECT_LE(create->duration / 1ms, 1000);
}

// These commit nothing, and so cannot start a shared period.
TEST_F(LargeDirectoryStallTest, FailingRemovalsStallNoCreateOfAnotherNode) {
  constexpr size_t kNameCount = 100'000;
  constexpr size_t kRemovalCount = 6144;
  change_names(/*node_count=*/1, Change::kCreate, kNameCount);
  clear_caches();
  const auto removals = start_callers(0, Change::kRemoveAbsent, kRemovalCount, kRemovalCount);
  simulator.run_for(100ms);
  const PendingCall create = start_create(1, directory, "message");
  ASSERT_TRUE(wait_for_call(create));
  wait_for_callers(removals);
  EXPECT_LE(create->duration / 1ms, 200);
}

TEST_F(LargeDirectoryStallTest, ConcurrentRemovalsOfOneNodeReadTheirInodesInParallel) {
  constexpr size_t kNameCount = 6000;
  change_names(/*node_count=*/1, Change::kCreate, kNameCount);
  clear_caches();
  const Duration start_time = simulator.get_elapsed_time();
  change_names(/*node_count=*/1, Change::kRemove, kNameCount);
  // A read takes at least 0.5 ms.
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, kNameCount / 4);
}

TEST_F(LargeDirectoryStallTest, NoRemovalStarvesAfterEachNodeHasPolledTheDirectory) {
  constexpr size_t kNameCount = 6000;
  change_names(kNodeCount, Change::kCreate, kNameCount);
  clear_caches();
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    get_attributes(node, directory);
  }
  longest_change = {};
  change_names(kNodeCount, Change::kRemove, kNameCount);
  EXPECT_LE(longest_change / 1ms, 1000);
}

TEST_F(LargeDirectoryStallTest, RemovalOfAnEmptiedDirectoryReadsItsBucketsInParallel) {
  constexpr size_t kNameCount = 20'000;
  change_names(/*node_count=*/2, Change::kCreate, kNameCount);
  change_names(/*node_count=*/2, Change::kRemove, kNameCount);
  clear_caches();
  const uint64_t initial_merge_count = get_counter("fs.directory_merges");
  const Duration start_time = simulator.get_elapsed_time();
  ASSERT_TRUE(remove_directory(0, root, "directory"));
  const uint64_t bucket_count = get_counter("fs.directory_merges") - initial_merge_count;
  ASSERT_GT(bucket_count, 300);
  // A read takes at least 0.5 ms.
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, bucket_count / 3);
}

TEST_F(LargeDirectoryStallTest, FailedRemovalOfAnAlmostEmptiedDirectoryKeepsItsNamesAndTime) {
  constexpr size_t kNameCount = 6000;
  change_names(/*node_count=*/2, Change::kCreate, kNameCount);
  change_names(/*node_count=*/2, Change::kRemove, kNameCount - 2);
  const int64_t time_ns = get_attributes(2, directory).modification_time_ns;
  EXPECT_EQ(get_error(remove_directory(0, root, "directory")), ENOTEMPTY);
  clear_caches();
  EXPECT_EQ(get_attributes(2, directory).modification_time_ns, time_ns);
  for (const uint32_t node : {0, 1}) {
    for (const size_t index : {kNameCount - 2, kNameCount - 1}) {
      EXPECT_EQ(get_error(remove_directory(0, root, "directory")), ENOTEMPTY);
      EXPECT_TRUE(run(node, remove_name(node, index)));
    }
  }
  EXPECT_TRUE(remove_directory(0, root, "directory"));
}

TEST_F(LargeDirectoryStallTest, StatOfASmallDirectoryWaitsOnlyForAWritersRecovery) {
  EXPECT_LE(measure_stat_after_crash(500) / 1ms, kMaxStall / 1ms);
}

TEST_F(LargeDirectoryStallTest, StatOfALargeDirectoryWaitsOnlyForAWritersRecovery) {
  const Duration duration = measure_stat_after_crash(10'000);
  EXPECT_KNOWN_BUG(886, duration <= kMaxStall) << duration / 1ms << " ms";
}

TEST_F(LargeDirectoryStallTest, RenameWithinADirectoryDoesNotWaitForAnotherNodesScan) {
  change_names(/*node_count=*/1, Change::kCreate, 6000);
  clear_caches();
  const std::string name = make_name(0, 0);
  ASSERT_TRUE(rename(1, directory, name, directory, "source"));
  // The scan then takes as long as that of a far larger directory.
  simulator.get_network().set_queue_delay("node2", 50ms);
  const auto listing = get_node(2).open_listing(directory);
  const PendingCall scan = start_call(2, listing->read_entries(0, 1));
  ASSERT_FALSE(wait_for_call(scan, 600ms));
  const PendingCall renaming = start_call(
      1,
      get_node(1).rename(caller, directory, "source", directory, "target", RenameMode::kReplace));
  ASSERT_TRUE(wait_for_call(renaming));
  ASSERT_TRUE(wait_for_call(scan));
  EXPECT_KNOWN_BUG(748, renaming->duration < scan->duration / 4)
      << renaming->duration / 1ms << " ms of " << scan->duration / 1ms;
}

}  // namespace
}  // namespace tandemfs
