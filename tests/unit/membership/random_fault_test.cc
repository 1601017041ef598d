// Seeded schedules of overlapping faults. TestCluster checks safety throughout; after all faults
// are repaired, every process must return. MEMBERSHIP_SEED_COUNT sets the seeds of each case.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kCaseCount = 8;
constexpr uint32_t kFaultCount = 60;

class FaultSchedule {
 public:
  explicit FaultSchedule(uint64_t seed, bool stops_server_clocks = false,
                         bool replaces_nodes = false)
      : server_count_(1 + seed % 4),
        node_count_(1 + seed / 4 % 5),
        cluster_(server_count_, seed),
        random_(cluster_.simulator.get_random()),
        replaces_nodes_(replaces_nodes) {
    cluster_.config.clock_mode = ClockMode::kContinuous;
    cluster_.may_stop_clocks = stops_server_clocks;
  }

  // Returns the simulator's trace hash.
  uint64_t run_schedule() {
    if (random_.draw_chance(0.3)) {
      cluster_.network.set_latency({.maximum = 5ms, .spike_probability = 0.01, .spike = 150ms});
    }
    EXPECT_TRUE(cluster_.start_all(node_count_));
    for (uint32_t index = 0; index < kFaultCount; ++index) {
      inject_fault();
      cluster_.run_for(random_.draw_duration({}, random_.draw_chance(0.5) ? 30ms : 2500ms));
    }
    repair_all();
    // An admission can look stable until its owner notices the last fault.
    cluster_.run_for(4 * cluster_.config.lease);
    EXPECT_TRUE(cluster_.run_until_stable(cluster_.config.lease));
    EXPECT_TRUE(cluster_.run_until([&] { return cluster_.disk.get_view().is_reclaim_paused == 0; },
                                   6 * cluster_.config.lease));
    for (uint32_t node_id = 0; node_id < node_count_; ++node_id) {
      EXPECT_TRUE(cluster_.get_node(node_id).has_lease()) << "node " << node_id;
    }
    for (uint32_t server_id = 0; server_id < server_count_; ++server_id) {
      EXPECT_FALSE(cluster_.get_server(server_id).failure) << "server " << server_id;
    }
    return cluster_.simulator.get_trace_hash();
  }

 private:
  // Processes are numbered: the nodes, the lock servers, the array.
  uint32_t get_process_count() const { return node_count_ + server_count_ + 1; }

  SimulatedProcess& get_process(uint32_t index) {
    if (index < node_count_) {
      return *cluster_.get_node(index).process;
    }
    return index < node_count_ + server_count_ ? *cluster_.get_server(index - node_count_).process
                                               : cluster_.get_array();
  }

  // Prefers the coordinator.
  uint32_t draw_process_index() {
    return random_.draw_chance(0.2) ? node_count_ + cluster_.disk.get_view().coordinator
                                    : random_.draw_below(get_process_count());
  }

  void repair_process(uint32_t index) {
    SimulatedProcess& process = get_process(index);
    if (index < node_count_ && cluster_.get_node(index).has_left) {
      process.kill();
    }
    if (process.is_alive()) {
      process.resume();
    } else if (index < node_count_) {
      replaces_nodes_&& random_.draw_chance(0.5) ? cluster_.replace_node(index)
                                                 : cluster_.start_node(index);
    } else if (index < node_count_ + server_count_) {
      cluster_.start_server(index - node_count_);
    } else {
      cluster_.disk.get_simulated_disk().lose_power(
          random_.draw_chance(0.7) ? PowerLossMode::kRandom : PowerLossMode::kKeepAll);
      cluster_.start_array();
    }
  }

  void repair_all() {
    cluster_.network.heal_all();
    for (uint32_t index = 0; index < get_process_count(); ++index) {
      if (index < node_count_ && cluster_.get_node(index).should_leave) {
        get_process(index).kill();
      }
      repair_process(index);
    }
  }

  void inject_fault() {
    const uint32_t index = draw_process_index();
    SimulatedProcess& process = get_process(index);
    const std::string other_host = get_process(draw_process_index()).get_host();
    switch (random_.draw_below(10)) {
      case 0:
        return process.kill(random_.draw_chance(0.5) ? KillMode::kProcess : KillMode::kHost);
      case 1:
        process.kill();
        return repair_process(index);
      case 2:
        return cluster_.may_stop_clocks && index >= node_count_ ? process.pause_with_clock()
                                                                : process.pause();
      case 3:
        return cluster_.network.partition(process.get_host(), other_host);
      case 4:
        return cluster_.network.partition_one_way(process.get_host(), other_host);
      case 5:
        return cluster_.network.reset_connections(process.get_host(), other_host);
      case 6:
        cluster_.get_node(index % node_count_).should_leave = true;
        return;
      case 7:
        return repair_process(index);
      default:
        return repair_all();
    }
  }

  const uint32_t server_count_;
  const uint32_t node_count_;
  TestCluster cluster_;
  Random& random_;
  const bool replaces_nodes_;  // Whether a restarted node may inherit its identity.
};

class RandomFaults : public testing::TestWithParam<uint32_t> {};

TEST_P(RandomFaults, KeepSafetyAndEndInRecovery) {
  const char* seed_count_text = std::getenv("MEMBERSHIP_SEED_COUNT");
  const uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 25;
  for (uint64_t index = 0; index < seed_count && !HasFailure(); ++index) {
    const uint64_t seed = uint64_t{GetParam()} * 1'000'000 + index;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultSchedule(seed).run_schedule();
    FaultSchedule(seed, /*stops_server_clocks=*/true).run_schedule();
    if (index % 3 == 0) {
      FaultSchedule(seed, /*stops_server_clocks=*/index % 2 == 0, /*replaces_nodes=*/true)
          .run_schedule();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, RandomFaults, testing::Range(0U, kCaseCount));

TEST(RandomFaultSchedule, IsDeterministic) {
  const uint64_t first_hash = FaultSchedule(14).run_schedule();
  EXPECT_EQ(FaultSchedule(14).run_schedule(), first_hash);
}

}  // namespace
}  // namespace tandemfs
