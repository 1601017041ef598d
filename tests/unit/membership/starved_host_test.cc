// All processes get the CPU only for moments, as on one overcommitted host.

#include <gtest/gtest.h>

#include "counters.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kServerCount = 3;
constexpr uint32_t kNodeCount = 2;

// Pauses and resumes each process independently, for random durations.
void starve_all_processes(TestCluster& cluster, Duration max_pause, Duration duration) {
  constexpr Duration kStep = 2ms;
  struct Schedule {
    SimulatedProcess* process = nullptr;
    Duration switch_time{};
    bool is_paused = false;
  };
  std::vector<Schedule> schedules = {{&cluster.get_array()}};
  for (uint32_t id = 0; id < kServerCount; ++id) {
    schedules.push_back({cluster.get_server(id).process});
  }
  for (uint32_t id = 0; id < kNodeCount; ++id) {
    schedules.push_back({cluster.get_node(id).process});
  }
  for (Duration now{}; now < duration; now += kStep) {
    for (auto& [process, switch_time, is_paused] : schedules) {
      if (now >= switch_time) {
        is_paused = !is_paused;
        is_paused ? process->pause() : process->resume();
        switch_time = now + cluster.simulator.get_random().draw_duration(
                                1ms, is_paused ? max_pause : max_pause * 2 / 5);
      }
    }
    cluster.run_for(kStep);
  }
}

// Each takeover restarts the recoveries in progress, and no server would do better.
TEST(StarvedHostTest, RoleOfCoordinatorDoesNotAlternate) {
  constexpr uint64_t kSeedCount = 8;
  for (const Duration max_pause : {300ms, 500ms, 1000ms}) {
    uint64_t takeover_count = 0;
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      TestCluster cluster(kServerCount, seed);
      ASSERT_TRUE(cluster.start_all(kNodeCount));
      const uint64_t initial_count = get_counter("membership.takeovers");
      starve_all_processes(cluster, max_pause, 1min);
      takeover_count += get_counter("membership.takeovers") - initial_count;
    }
    EXPECT_LE(takeover_count, 3 * kSeedCount) << "pauses of up to " << max_pause / 1ms << " ms";
  }
}

}  // namespace
}  // namespace tandemfs
