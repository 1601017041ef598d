// Shared directories under concurrent renames on a slow network, where one page takes fewer than
// 100 deliveries a second. The rates are in simulated time.

#include "simulation/delivery_model/delivery_model.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "counters.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class DeliveryModelTest : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::warn); }
  void TearDown() override { spdlog::set_level(initial_level_); }

 private:
  const spdlog::level::level_enum initial_level_ = spdlog::get_level();
};

TEST_F(DeliveryModelTest, NewDirectoriesBecomeParallelWithinASecond) {
  DeliveryModel model({.node_count = 32, .mounts_per_node = 8, .threads_per_mount = 1});
  model.run_deliveries(1s);
  EXPECT_GT(model.run_deliveries(500ms).size(), 1000);
  model.stop_and_verify();
}

// A mount's serial section is 8 round trips and four flushes, so eight make at most 400 a second.
TEST_F(DeliveryModelTest, LockWaitsCostLessThanSevenPercentOfTheRate) {
  DeliveryModel model({.node_count = 8, .round_trip_us = 2000});
  model.run_deliveries(5s);
  EXPECT_GT(model.run_deliveries(2s).size(), 2 * 531);
  model.stop_and_verify();
}

struct DeliveryCounts {
  size_t delivery_count = 0;
  uint64_t revocation_count = 0;
  uint64_t split_count = 0;  // Since the start.
};

// Of the third second on eight nodes.
DeliveryCounts measure_deliveries(DeliveryModel::HostPart host_part) {
  const uint64_t initial_split_count = get_counter("fs.directory_splits");
  DeliveryModel model({.node_count = 8,
                       .round_trip_us = 2000,
                       .host_part = host_part,
                       .changes_name = true,
                       .has_continuous_clocks = true});
  model.run_deliveries(2s);
  const uint64_t initial_count = get_counter("lock.client.revocations");
  const size_t delivery_count = model.run_deliveries(1s).size();
  const auto counters = Counter::get_all_values();
  model.stop_and_verify();
  return {delivery_count, counters.at("lock.client.revocations") - initial_count,
          counters.at("fs.directory_splits") - initial_split_count};
}

// Two of the five round trips in a mount's serial section are for locks.
TEST_F(DeliveryModelTest, NodesWithTheirOwnHostNamesKeepTheirBuckets) {
  using enum DeliveryModel::HostPart;
  const DeliveryCounts grouped = measure_deliveries(kOfNode);
  EXPECT_GT(grouped.delivery_count, measure_deliveries(kNone).delivery_count * 3 / 2);
  EXPECT_LT(grouped.revocation_count, grouped.delivery_count / 100);
}

TEST_F(DeliveryModelTest, HostPartsThatIdentifyNoNodeCostNothing) {
  using enum DeliveryModel::HostPart;
  const DeliveryCounts plain = measure_deliveries(kNone);
  for (const DeliveryModel::HostPart host_part : {kCommon, kOfAnyNode, kRandom}) {
    const DeliveryCounts counts = measure_deliveries(host_part);
    EXPECT_GT(counts.delivery_count, plain.delivery_count * 9 / 10);
    EXPECT_LT(counts.split_count, plain.split_count * 2);
  }
}

// The array's costs are those of 64 nodes on separate machines, scaled to 8. Each delivery needs
// ten confirmations. Without shared packets, the share is 37%.
TEST_F(DeliveryModelTest, StoppableClocksKeepMostOfTheRateOfASaturatedArray) {
  const auto count_deliveries = [](bool has_continuous_clocks) {
    DeliveryModel model({.node_count = 8,
                         .mounts_per_node = 8,
                         .threads_per_mount = 2,
                         .round_trip_us = 2000,
                         .array_packet_us = 128,
                         .array_byte_ns = 24,
                         .request_us = 50,
                         .has_one_cpu = true,
                         .path_depth = 3,
                         .host_part = DeliveryModel::HostPart::kOfNode,
                         .has_continuous_clocks = has_continuous_clocks});
    model.run_deliveries(2s);
    const size_t delivery_count = model.run_deliveries(1s).size();
    model.stop_and_verify();
    return delivery_count;
  };
  EXPECT_GT(count_deliveries(false), count_deliveries(true) * 6 / 10);
}

TEST_F(DeliveryModelTest, PollersOfTheDirectoryTimeDoNotDelayWriters) {
  const auto count_deliveries = [](uint32_t poller_count) {
    DeliveryModel model({.node_count = 16, .round_trip_us = 1000, .poller_count = poller_count});
    model.run_deliveries(1s);
    const size_t delivery_count = model.run_deliveries(1s).size();
    EXPECT_GE(model.get_stat_latencies().size(), 100 * poller_count);
    model.stop_and_verify();
    return delivery_count;
  };
  const size_t unpolled_count = count_deliveries(0);
  EXPECT_GT(count_deliveries(16), unpolled_count * 9 / 10);
}

void expect_start_without_stall(DeliveryModel& model, Duration max_latency,
                                size_t min_delivery_count = 1000) {
  const std::vector<Duration> latencies = model.run_deliveries(700ms);
  ASSERT_GT(latencies.size(), min_delivery_count);
  EXPECT_LT(latencies.back(), max_latency);
  model.stop_and_verify();
}

// One turn of 64 nodes at a lock takes at least 128 ms.
TEST_F(DeliveryModelTest, NoDeliveryIntoNewDirectoriesWaitsForSeveralTurnsOfAllNodes) {
  DeliveryModel model({.node_count = 64, .round_trip_us = 2000});
  expect_start_without_stall(model, /*max_latency=*/350ms);
}

TEST_F(DeliveryModelTest, DirectoryThatOneNodeHasSplitInTwoBecomesParallelAtOnce) {
  DeliveryModel model({.node_count = 64, .round_trip_us = 2000, .prefill_count = 100});
  expect_start_without_stall(model, /*max_latency=*/350ms);
}

// The shared periods have ended, and the nodes have returned their unused inodes.
TEST_F(DeliveryModelTest, IdleDirectoriesResumeWithoutATurnOfEachNode) {
  DeliveryModel model({.node_count = 32, .round_trip_us = 2000});
  model.run_deliveries(1s);
  model.suspend_deliveries(5s);
  expect_start_without_stall(model, /*max_latency=*/250ms, /*min_delivery_count=*/1009);
}

// All nodes list tmp/ when it has been quiet for long enough to merge.
TEST_F(DeliveryModelTest, WritersThatReturnDuringMergesWaitForOneMergingNode) {
  DeliveryModel model({.node_count = 32, .round_trip_us = 2000});
  model.run_deliveries(1500ms);
  model.suspend_deliveries(17s, /*listing_delay=*/12s);
  expect_start_without_stall(model, /*max_latency=*/350ms, /*min_delivery_count=*/1009);
}

TEST_F(DeliveryModelTest, RootThatFillsInItsFirstTurnsBecomesParallelToo) {
  DeliveryModel model({.node_count = 64, .mounts_per_node = 16});
  model.run_deliveries(2s);
  EXPECT_GT(model.run_deliveries(250ms).size(), 500);
}

// The 3,000 long names have nearly filled all buckets below two indexes. One split at a time below
// each allows about 200 deliveries a second. See journal/bugs/450-index-convoy.md.
TEST_F(DeliveryModelTest, BucketsThatFillUpTogetherAreSplitInParallel) {
  DeliveryModel model({.node_count = 32,
                       .mounts_per_node = 4,
                       .threads_per_mount = 2,
                       .round_trip_us = 6000,
                       .prefill_count = 3000,
                       .name_padding_bytes = 190,
                       .changes_name = true,
                       .has_continuous_clocks = true});
  model.run_deliveries(1s);
  const uint64_t initial_count = get_counter("fs.locked_index_lookups");
  const std::vector<Duration> latencies = model.run_deliveries(1s);
  ASSERT_GT(latencies.size(), 2000);
  EXPECT_LT(latencies.back(), 1500ms);
  // Those would wait behind all queued splits.
  EXPECT_LT(get_counter("fs.locked_index_lookups") - initial_count, latencies.size() / 10);
  model.stop_and_verify();
}

// The writers return around the end of the shared periods, and then well after it.
TEST_F(DeliveryModelTest, EndOfASharedPeriodDelaysNoWriterForLong) {
  DeliveryModel model(
      {.node_count = 32, .mounts_per_node = 8, .threads_per_mount = 1, .round_trip_us = 6000});
  model.run_deliveries(3s);
  const size_t steady_count = model.run_deliveries(1s).size();
  ASSERT_GT(steady_count, 1000);
  for (const Duration suspension : {Duration(700ms), Duration(1500ms)}) {
    model.suspend_deliveries(suspension);
    const std::vector<Duration> latencies = model.run_deliveries(2s);
    ASSERT_GT(latencies.size(), steady_count);
    EXPECT_LT(latencies.back(), 1s);
  }
  model.stop_and_verify();
}

}  // namespace
}  // namespace tandemfs
