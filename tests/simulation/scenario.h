#pragma once

#include "simulation/cluster/fault_injector.h"

namespace tandemfs {

struct WorkloadPlan {
  std::string type_name;
  std::string directory_name;  // Only private_delivery workloads may share a directory.
  std::vector<uint32_t> client_nodes;
};

struct FaultPlan {
  FaultType type = FaultType::kKillNode;
  uint32_t burst_index = 0;
};

// Everything that is decided before a run. Clients are active in bursts that start together, and
// faults start within a burst, so that operations overlap each other and the faults without
// filling the long stalls of recovery with work.
struct Scenario {
  uint64_t seed = 0;
  ClusterSettings cluster;
  std::vector<WorkloadPlan> workloads;
  std::vector<FaultPlan> faults;
  uint32_t burst_count = 0;
  bool is_disk_small = false;
  bool loses_power_before_audit = false;
  bool uses_fault_variants = false;  // See FaultInjector.
  bool reuses_blocks = false;        // See check_block_reuse.
  bool uses_original_steps = false;  // See Workload.
  // This node is killed after the faults and never returns, so others must reclaim its space.
  std::optional<uint32_t> retired_node;

  Duration get_burst_interval() const { return cluster.lease / 3; }
  std::string describe() const;
};

Scenario draw_scenario(uint64_t seed);

// Returns `scenario`, and also a copy with uses_fault_variants if that can change one of its
// faults.
std::vector<Scenario> list_variants(Scenario scenario);

// Has the settings and faults of draw_scenario, but enough writers of each directory for the long
// queues at which a directory splits two levels at once.
Scenario draw_contended_scenario(uint64_t seed);

// Has the workloads and faults of draw_scenario, and any valid sizes instead of round ones.
Scenario draw_resized_scenario(uint64_t seed);

// Has those sizes, few operations, and a small volume on which it runs check_block_reuse.
Scenario draw_block_reuse_scenario(uint64_t seed);

// `node_count` nodes deliver into one directory while nodes and a lock server fail. The seed adds
// other workloads between any of the nodes, and four faults of any type.
Scenario make_large_cluster_scenario(uint64_t seed, uint32_t node_count);

}  // namespace tandemfs
