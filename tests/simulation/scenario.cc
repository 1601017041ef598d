#include "simulation/scenario.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// The search for a linearization is exponential in the number of clients of one workload.
constexpr uint64_t kMaxClientsPerWorkload = 6;

LatencyDistribution draw_latency(Random& random) {
  return {.minimum = 10us,
          .maximum = random.draw_element(std::array<Duration, 3>{50us, 300us, 1ms}),
          .spike_probability = random.draw_element(std::array{0.0, 0.02, 0.1}),
          .spike = random.draw_element(std::array<Duration, 2>{2ms, 8ms})};
}

ClusterSettings draw_cluster_settings(Random& random, bool is_disk_small) {
  ClusterSettings settings;
  settings.node_count = random.draw_between(2, 4);
  settings.lock_server_count = random.draw_between(1, 3);
  settings.lease = random.draw_element(std::array<Duration, 3>{500ms, 1s, 2s});
  settings.format.journal_bytes = random.draw_element(std::array{256, 512, 1024}) * kKibibyte;
  settings.format.chunk_bytes = random.draw_element(std::array{64, 128, 256}) * kKibibyte;
  settings.disk_bytes = settings.node_count * settings.format.journal_bytes +
                        (is_disk_small ? random.draw_between(5, 10) : 256) * kMebibyte;
  settings.locks.max_cached_locks = random.draw_element(std::array{4, 32, 16384});
  settings.journal.commit_delay = random.draw_element(std::array<Duration, 3>{1ms, 20ms, 20ms});
  settings.journal.checkpoint_interval =
      random.draw_element(std::array<Duration, 3>{10ms, 500ms, 5s});
  settings.discard_delay = settings.journal.checkpoint_interval / 10;
  settings.lock_server.max_value_bytes =
      random.draw_element(std::array<uint64_t, 3>{0, 16 * kKibibyte, 16 * kMebibyte});
  settings.flush_latency = random.draw_element(std::array<Duration, 2>{0ms, 1ms});
  settings.network_latency = draw_latency(random);
  settings.disk_latency = draw_latency(random);
  settings.max_clock_drift_ppm = random.draw_element(std::array{0, 10'000});
  return settings;
}

// Has its own generator, so that the other draws of a seed do not depend on it.
uint64_t draw_continuous_node_mask(uint64_t seed) {
  Random random(seed ^ 0xc10c);
  return random.draw_element(std::array<uint64_t, 3>{0, UINT64_MAX, random.draw()});
}

void add_workload(Scenario& scenario, Random& random, const std::string& type_name) {
  WorkloadPlan plan{type_name, type_name + std::to_string(scenario.workloads.size())};
  for (uint64_t count = random.draw_between(2, kMaxClientsPerWorkload); count > 0; --count) {
    plan.client_nodes.push_back(random.draw_below(scenario.cluster.node_count));
  }
  scenario.workloads.push_back(std::move(plan));
}

// Each run uses a few types of fault, so that some runs have many of one type.
void add_faults(Scenario& scenario, Random& random) {
  std::vector<FaultType> types(random.draw_between(1, 5));
  for (FaultType& type : types) {
    type = static_cast<FaultType>(random.draw_below(kFaultTypeCount));
  }
  uint64_t count = random.draw_below(9);
  // Many short expulsions of nodes that survive, while they have changes that are not durable.
  if (random.draw_chance(0.3)) {
    types = {FaultType::kResetArrayConnection, FaultType::kResetArrayConnection,
             random.draw_element(
                 std::array{FaultType::kResetArrayConnection, FaultType::kIsolateNode,
                            FaultType::kPauseNode, FaultType::kRestartBlockServer,
                            FaultType::kArrayPowerLoss, FaultType::kArrayPowerLossAndPauseNode})};
    count = scenario.burst_count;
    scenario.cluster.journal.commit_delay = 40ms;
    scenario.cluster.locks.max_cached_locks *= 8;
  }
  for (; count > 0; --count) {
    scenario.faults.push_back({random.draw_element(types),
                               static_cast<uint32_t>(random.draw_below(scenario.burst_count))});
  }
}

}  // namespace

std::string Scenario::describe() const {
  std::string text = fmt::format(
      "seed {}: {} nodes, {} lock servers, lease {} ms, disk {} KiB, journal {} KiB, chunk {} KiB, "
      "{} cached locks, {} faults{};",
      seed, cluster.node_count, cluster.lock_server_count, cluster.lease / 1ms,
      cluster.disk_bytes / kKibibyte, cluster.format.journal_bytes / kKibibyte,
      cluster.format.chunk_bytes / kKibibyte, cluster.locks.max_cached_locks, faults.size(),
      uses_fault_variants ? " with variants" : "");
  for (const WorkloadPlan& workload : workloads) {
    text += fmt::format(" {}{}", workload.type_name, workload.client_nodes);
  }
  if (cluster.continuous_node_mask != 0) {
    text += fmt::format("; mask of continuous clocks {:#x}", cluster.continuous_node_mask);
  }
  return uses_original_steps ? text + "; original steps" : text;
}

Scenario draw_scenario(uint64_t seed) {
  Random random(~seed);
  Scenario scenario{.seed = seed};
  scenario.is_disk_small = random.draw_chance(0.15);
  scenario.cluster = draw_cluster_settings(random, scenario.is_disk_small);
  scenario.burst_count = random.draw_between(15, 45);
  scenario.loses_power_before_audit = random.draw_chance(0.3);
  if (random.draw_chance(0.2)) {
    scenario.retired_node = random.draw_below(scenario.cluster.node_count);
  }
  if (scenario.is_disk_small) {
    add_workload(scenario, random, "fill");
  } else if (random.draw_chance(0.02)) {
    add_workload(scenario, random, "deep_directory");
  }
  for (uint64_t count = random.draw_between(1, 3); count > 0; --count) {
    add_workload(scenario, random,
                 random.draw_element(std::array{"delivery", "race", "names", "tree", "polling",
                                                "listing", "data"}));
  }
  add_faults(scenario, random);
  if (random.draw_chance(0.15)) {
    add_workload(scenario, random, "overwrite");
    std::vector<uint32_t>& nodes = scenario.workloads.back().client_nodes;
    nodes.resize(kMaxClientsPerWorkload);
    for (uint32_t index = 0; index < nodes.size(); ++index) {
      nodes[index] = index % scenario.cluster.node_count;
    }
  }
  if (random.draw_chance(0.5)) {
    add_workload(scenario, random, "conflict");
  }
  // So few chunks that none stays free, and blocks change their kind instead.
  if (!scenario.is_disk_small && random.draw_chance(0.1)) {
    const FormatOptions& format = scenario.cluster.format;
    scenario.is_disk_small = true;
    scenario.cluster.disk_bytes = scenario.cluster.node_count * format.journal_bytes * 9 / 8 +
                                  random.draw_between(5, 10) * format.chunk_bytes;
    add_workload(scenario, random, "fragmentation");
  }
  scenario.cluster.continuous_node_mask = draw_continuous_node_mask(seed);
  return scenario;
}

std::vector<Scenario> list_variants(Scenario scenario) {
  std::vector<Scenario> variants = {scenario};
  if (scenario.loses_power_before_audit ||
      std::ranges::any_of(scenario.faults, has_variant, &FaultPlan::type)) {
    scenario.uses_fault_variants = true;
    variants.push_back(std::move(scenario));
  }
  return variants;
}

Scenario draw_contended_scenario(uint64_t seed) {
  Random random(seed);
  Scenario scenario = draw_scenario(seed);
  ClusterSettings& cluster = scenario.cluster;
  const uint32_t node_count = 2 * random.draw_between(3, 6);
  cluster.disk_bytes += (node_count - cluster.node_count) * cluster.format.journal_bytes * 9 / 8;
  cluster.node_count = node_count;
  scenario.workloads.clear();
  for (uint32_t node = 0; node < node_count; node += 2) {
    scenario.workloads.push_back({"private_delivery", "spool", {node, node + 1}});
  }
  scenario.workloads.push_back({random.draw_element(std::array{"delivery", "listing", "polling"}),
                                "shared",
                                {0, 1, 2, 3, 4, 5}});
  if (scenario.is_disk_small) {
    add_workload(scenario, random, "fill");
  }
  return scenario;
}

Scenario draw_resized_scenario(uint64_t seed) {
  Random random(seed ^ 0x512e);
  // Each power of two is equally likely.
  const auto draw_size = [&random](uint64_t minimum, uint64_t maximum, uint64_t alignment) {
    const uint64_t start = minimum << random.draw_below(std::bit_width(maximum / minimum) - 1);
    return round_down(random.draw_between(start, 2 * start), alignment);
  };
  Scenario scenario = draw_scenario(seed);
  ClusterSettings& cluster = scenario.cluster;
  FormatOptions& format = cluster.format;
  const uint64_t data_bytes = cluster.disk_bytes - cluster.node_count * format.journal_bytes;
  format.journal_bytes = draw_size(kMinJournalBytes, 8 * kMebibyte, kBlockBytes);
  format.chunk_bytes = draw_size(
      kMinChunkBytes, scenario.is_disk_small ? format.chunk_bytes : kMaxChunkBytes, kBlockBytes);
  cluster.disk_bytes = round_down(cluster.node_count * format.journal_bytes * 9 / 8 + data_bytes +
                                      random.draw_below(format.chunk_bytes),
                                  kSectorBytes);
  cluster.locks.max_cached_locks = draw_size(4, 16384, 1);
  cluster.lock_server.max_value_bytes = draw_size(kKibibyte, 16 * kMebibyte, 1);
  return scenario;
}

Scenario draw_block_reuse_scenario(uint64_t seed) {
  Random random(seed);
  Scenario scenario{.seed = seed,
                    .cluster = draw_resized_scenario(seed).cluster,
                    .burst_count = 2,
                    .reuses_blocks = true};
  ClusterSettings& cluster = scenario.cluster;
  cluster.format.chunk_bytes = std::min(cluster.format.chunk_bytes, 256 * kKibibyte);
  cluster.disk_bytes =
      cluster.node_count * round_up(cluster.format.journal_bytes * 9 / 8, kMebibyte) +
      random.draw_between(24, 48) * kMebibyte;
  add_workload(scenario, random, "tree");
  return scenario;
}

Scenario make_large_cluster_scenario(uint64_t seed, uint32_t node_count) {
  Scenario scenario{.seed = seed, .burst_count = 10};
  scenario.cluster = {.node_count = node_count,
                      .lock_server_count = 3,
                      .disk_bytes = 4 * kGibibyte,
                      .flush_latency = 1ms,
                      .continuous_node_mask = draw_continuous_node_mask(seed)};
  for (uint32_t node = 0; node < node_count; node += 2) {
    scenario.workloads.push_back({"private_delivery", "spool", {node, (node + 1) % node_count}});
  }
  scenario.faults = {{FaultType::kKillSeveralNodes, 1},
                     {FaultType::kPauseNode, 2},
                     {FaultType::kKillLockServer, 6}};
  Random random(~seed);
  for (const char* type_name : {"race", "tree", "polling", "listing"}) {
    add_workload(scenario, random, type_name);
  }
  for (uint32_t burst_index = 3; burst_index < scenario.burst_count; burst_index += 2) {
    scenario.faults.push_back(
        {static_cast<FaultType>(random.draw_below(kFaultTypeCount)), burst_index});
  }
  return scenario;
}

}  // namespace tandemfs
