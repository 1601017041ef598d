#include "simulation/simulation.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/checksum.h"
#include "base/counter.h"

namespace tandemfs {
namespace {

constexpr uint64_t kFixedSeedCount = 200;

constexpr std::array kRarePathCounters = {
    "fs.discarded_bytes",
    "replay.records_trimmed",
    "block.server.fence_drain_waits",
    "block.server.fenced_writes",
    "fs.abandoned_absorption_waits",
    "fs.absorbed_renames",
    "fs.blocks_converted_to_data",
    "fs.blocks_converted_to_metadata",
    "fs.chunks_emptied",
    "fs.data_epoch_flushes",
    "fs.deferred_truncations",
    "fs.direct_writes",
    "fs.directory_contention_splits",
    "fs.directory_index_splits",
    "fs.directory_merges",
    "fs.extent_node_splits",
    "fs.ledgers_adopted",
    "fs.operations_found_committed",
    "fs.read_ahead_bytes",
    "fs.space_shortages",
    "fs.waits_for_free_queue",
    "fs.shared_periods_ended",
    "fs.shared_period_scans",
    "journal.ring_full",
    "lock.client.evictions",
    "lock.server.evicted_values",
    "membership.full_replays",
    "membership.lease_expiries",
    "membership.lock_server_drops",
    "membership.replay_retries",
    "membership.takeovers",
    "replay.blocks_of_stale_epochs",
    "replay.blocks_written",
    "replay.discarded_records",
    "replay.images_in_converted_blocks",
    "replay.invalid_pages_replaced",
    "replay.mirror_reads",
    "simulation.cached_entry_hits",
    "simulation.checked_deltas",
    "simulation.crash_images_with_journals",
    "simulation.enospc_errors",
    "simulation.replayer_faults",
};

void expect_simulation_passes(const Scenario& scenario) {
  for (const Scenario& variant : list_variants(scenario)) {
    const Result<uint64_t> result = run_simulation(variant);
    EXPECT_TRUE(result) << variant.describe() << "\n" << result.error().to_string();
  }
}

TEST(SimulationTest, FixedSeedsPassAndReachRarePaths) {
  for (uint64_t seed = 1; seed <= kFixedSeedCount; ++seed) {
    expect_simulation_passes(draw_scenario(seed));
  }
  const std::map<std::string, uint64_t> counters = Counter::get_all_values();
  for (const char* name : kRarePathCounters) {
    ASSERT_TRUE(counters.contains(name)) << name;
    EXPECT_GT(counters.at(name), 0U) << name;
  }
}

TEST(SimulationTest, ContendedFixedSeedsPassAndSplitTwoLevelsAtOnce) {
  const auto count_splits = [] {
    return Counter::get_all_values().at("fs.directory_two_level_splits");
  };
  const uint64_t split_count = count_splits();
  for (uint64_t seed = 1; seed <= 25; ++seed) {
    expect_simulation_passes(draw_contended_scenario(seed));
  }
  EXPECT_GT(count_splits(), split_count);
}

TEST(SimulationTest, ResizedFixedSeedsPass) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    expect_simulation_passes(draw_resized_scenario(seed));
  }
}

TEST(SimulationTest, BlockReuseFixedSeedsPass) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    expect_simulation_passes(draw_block_reuse_scenario(seed));
  }
}

std::vector<uint64_t> read_failed_seeds() {
  std::vector<uint64_t> seeds;
  std::ifstream file(TANDEMFS_FAILED_SEEDS_PATH);
  EXPECT_TRUE(file.is_open());
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with('#')) {
      seeds.push_back(std::stoull(line));
    }
  }
  return seeds;
}

// Each shard has its own CTest timeout, which matters under AddressSanitizer.
constexpr size_t kSeedShardCount = 4;
using FailedSeedTest = testing::TestWithParam<size_t>;

TEST_P(FailedSeedTest, SeedsThatOnceFailedPass) {
  const std::vector<uint64_t> seeds = read_failed_seeds();
  for (size_t index = GetParam(); index < seeds.size(); index += kSeedShardCount) {
    Scenario scenario = draw_scenario(seeds[index]);
    expect_simulation_passes(scenario);
    if (std::exchange(scenario.cluster.continuous_node_mask, 0) != 0) {
      expect_simulation_passes(scenario);
    }
  }
}

TEST_P(FailedSeedTest, SeedsThatOnceFailedPassWithTheirOriginalSteps) {
  const std::vector<uint64_t> seeds = read_failed_seeds();
  for (size_t index = GetParam(); index < seeds.size(); index += kSeedShardCount) {
    Scenario scenario = draw_scenario(seeds[index]);
    scenario.cluster.continuous_node_mask = 0;
    scenario.uses_original_steps = true;
    expect_simulation_passes(scenario);
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, FailedSeedTest, testing::Range(size_t{0}, kSeedShardCount));

// The seeds of f7b7a14. A new fault belongs in a variant, because a new FaultType changes all
// plans.
TEST(SimulationTest, SeedsThatOnceFailedKeepTheirScenarios) {
  std::vector<uint64_t> seeds = read_failed_seeds();
  seeds.resize(48);
  std::string text;
  for (const uint64_t seed : seeds) {
    Scenario scenario = list_variants(draw_scenario(seed)).front();
    scenario.cluster.continuous_node_mask = 0;  // They run with that too.
    text += scenario.describe();
    for (const FaultPlan& fault : scenario.faults) {
      text += fmt::format(" {}@{}", fmt::underlying(fault.type), fault.burst_index);
    }
  }
  EXPECT_EQ(compute_checksum(as_byte_span(text), 0), 11582458870848196316U);
}

TEST(SimulationTest, SameSeedGivesSameTrace) {
  std::set<uint64_t> trace_hashes;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Scenario scenario = list_variants(draw_scenario(seed)).back();
    const Result<uint64_t> first = run_simulation(scenario);
    const Result<uint64_t> second = run_simulation(scenario);
    ASSERT_TRUE(first && second) << "seed " << seed;
    EXPECT_EQ(*first, *second) << "seed " << seed;
    EXPECT_TRUE(trace_hashes.insert(*first).second) << "seed " << seed;
  }
}

TEST(SimulationTest, LargestClusterPasses) {
  expect_simulation_passes(make_large_cluster_scenario(1, kMaxNodeCount));
}

}  // namespace
}  // namespace tandemfs
