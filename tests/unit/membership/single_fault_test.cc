// One fault in a healthy cluster: how long the survivors stall, in simulated time, and that no
// healthy node loses its lease.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "membership/timing.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kServerCount = 3;
constexpr uint32_t kNodeCount = 4;
constexpr uint64_t kSeedCount = 20;

enum class Victim { kNode, kFollower, kCoordinator };
enum class Fault {
  kKill,
  kPowerOff,
  kPause,
  kIsolate,
  kCutFromPeers,  // The victim still reaches the array, here and below.
  kCutOutbound,
  kCutInbound,
  kCutFromOtherRole,  // A node from the lock servers, or a lock server from the nodes.
};

std::string get_case_name(const testing::TestParamInfo<std::tuple<Victim, Fault>>& info) {
  constexpr const char* kVictims[] = {"Node", "Follower", "Coordinator"};
  constexpr const char* kFaults[] = {"Kill",       "PowerOff",        "Pause",
                                     "Isolate",    "CutFromPeers",    "CutOutbound",
                                     "CutInbound", "CutFromOtherRole"};
  return fmt::format("{}{}", kVictims[static_cast<int>(std::get<Victim>(info.param))],
                     kFaults[static_cast<int>(std::get<Fault>(info.param))]);
}

void cut_links(TestCluster& cluster, const std::string& host, bool is_node, Fault fault) {
  for (uint32_t index = 0; index < kNodeCount + kServerCount; ++index) {
    const bool is_peer_node = index < kNodeCount;
    const std::string peer = is_peer_node ? TestCluster::get_node_host(index)
                                          : TestCluster::get_server_host(index - kNodeCount);
    if (peer == host || (fault == Fault::kCutFromOtherRole && is_peer_node == is_node)) {
      continue;
    }
    if (fault != Fault::kCutInbound) {
      cluster.network.partition_one_way(host, peer);
    }
    if (fault != Fault::kCutOutbound) {
      cluster.network.partition_one_way(peer, host);
    }
  }
}

void inject_fault(TestCluster& cluster, SimulatedProcess& process, bool is_node, Fault fault) {
  switch (fault) {
    case Fault::kKill:
      return process.kill();
    case Fault::kPowerOff:
      return process.kill(KillMode::kHost);
    case Fault::kPause:
      return process.pause();
    case Fault::kIsolate:
      return cluster.network.isolate(process.get_host());
    default:
      return cut_links(cluster, process.get_host(), is_node, fault);
  }
}

// Whether `view` lets the survivors take the victim's locks, or the locks of its shards.
bool has_replaced_victim(const View& view, bool is_node, uint32_t victim_id) {
  return is_node ? view.nodes[victim_id].state == NodeState::kAbsent
                 : view.lock_server_instances[victim_id] == 0 && view.coordinator != victim_id;
}

// Returns the stall, then repairs the fault and checks that the victim returns.
Duration measure_stall(Victim victim, Fault fault, uint64_t seed, Duration lease) {
  TestCluster cluster(kServerCount, seed, lease);
  EXPECT_TRUE(cluster.start_all(kNodeCount));
  cluster.run_for(cluster.simulator.get_random().draw_duration(lease / 4, lease / 2));
  const View initial_view = cluster.disk.get_view();
  const bool is_node = victim == Victim::kNode;
  const uint32_t victim_id =
      is_node ? 0
              : (initial_view.coordinator + (victim == Victim::kFollower ? 1 : 0)) % kServerCount;
  SimulatedProcess& process =
      is_node ? *cluster.get_node(victim_id).process : *cluster.get_server(victim_id).process;
  const auto survivor_ids = std::views::iota(is_node ? 1U : 0U, kNodeCount);

  const Duration fault_time = cluster.simulator.get_elapsed_time();
  inject_fault(cluster, process, is_node, fault);
  const auto have_survivors_resumed = [&] {
    return std::ranges::all_of(survivor_ids, [&](uint32_t node_id) {
      return has_replaced_victim(cluster.get_node(node_id).get_view(), is_node, victim_id);
    });
  };
  EXPECT_TRUE(cluster.run_until(have_survivors_resumed, 5 * lease));
  const Duration stall = cluster.simulator.get_elapsed_time() - fault_time;

  cluster.run_for(3 * lease);
  EXPECT_TRUE(have_survivors_resumed());
  for (uint32_t shard = 0; shard < kShardCount; ++shard) {
    const ShardEntry& initial_entry = initial_view.shards[shard];
    if ((is_node || initial_entry.lock_server != victim_id) &&
        cluster.disk.get_view().shards[shard] != initial_entry) {
      ADD_FAILURE() << "shard " << shard << " of a healthy lock server moved";
      break;
    }
  }

  cluster.network.heal_all();
  if (process.is_alive()) {
    process.resume();
  } else if (is_node) {
    cluster.start_node(victim_id);
  } else {
    cluster.start_server(victim_id);
  }
  EXPECT_TRUE(cluster.run_until_stable(lease));
  cluster.run_for(2 * lease);
  for (const uint32_t node_id : survivor_ids) {
    EXPECT_EQ(cluster.get_node(node_id).admission_count, 1) << "node " << node_id;
    EXPECT_FALSE(cluster.get_node(node_id).has_lost_lease) << "node " << node_id;
  }
  return stall;
}

class SingleFault : public testing::TestWithParam<std::tuple<Victim, Fault>> {};

TEST_P(SingleFault, StallIsBoundedAndNoSurvivorLosesItsLease) {
  const auto [victim, fault] = GetParam();
  for (const Duration lease : {Duration(2s), Duration(400ms)}) {
    Duration longest_stall{};
    for (uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}, lease {} ms", seed, to_milliseconds(lease)));
      longest_stall = std::max(longest_stall, measure_stall(victim, fault, seed, lease));
    }
    // For a node this includes a replay of 0.2 leases.
    EXPECT_LT(longest_stall, victim == Victim::kNode ? lease * 14 / 10 : lease);
    RecordProperty(fmt::format("stall_ms_at_lease_{}_ms", to_milliseconds(lease)),
                   std::to_string(to_milliseconds(longest_stall)));
  }
}

INSTANTIATE_TEST_SUITE_P(
    All, SingleFault,
    testing::Combine(testing::Values(Victim::kNode, Victim::kFollower, Victim::kCoordinator),
                     testing::Values(Fault::kKill, Fault::kPowerOff, Fault::kPause, Fault::kIsolate,
                                     Fault::kCutFromPeers, Fault::kCutOutbound, Fault::kCutInbound,
                                     Fault::kCutFromOtherRole)),
    get_case_name);

}  // namespace
}  // namespace tandemfs
