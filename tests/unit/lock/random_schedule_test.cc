// Seeded workloads with faults. TANDEMFS_LOCK_SEED_COUNT overrides the number of seeds.

#include <fmt/format.h>

#include "base/planted_bug.h"
#include "lock_fixture.h"

namespace tandemfs {
namespace {

constexpr uint32_t kServerCount = 3;
constexpr uint32_t kNodeCount = 4;
constexpr int kWorkersPerNode = 3;
constexpr int kFaultCount = 30;

class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed, Duration lease = ClusterConfig().lease)
      : cluster_({.seed = seed,
                  .server_count = kServerCount,
                  .node_count = kNodeCount,
                  .lease = lease,
                  .server = {.max_value_bytes = seed % 4 * 2 * kMaxValueBytes},
                  .client = {.max_cached_locks = seed % 3 == 0 ? 2U : 100U}}),
        random_(cluster_.simulator.get_random()),
        resource_count_(2 + seed % 7) {}
  ~RandomSchedule() {
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      cluster_.kill_node(slot);
    }
  }

  // Returns the violations.
  std::vector<std::string> run_schedule() {
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      start_workers(slot);
    }
    for (int index = 0; index < kFaultCount; ++index) {
      cluster_.simulator.run_for(random_.draw_duration(0ms, 100ms));
      inject_fault();
    }
    repair_cluster();
    cluster_.simulator.run_for(1s);
    is_stopping_ = true;
    const auto have_workers_finished = [&] { return worker_counts_ == decltype(worker_counts_){}; };
    expect_true(cluster_.simulator.run_until(have_workers_finished, 30s), "a worker is blocked", 0);
    return violations_;
  }

  uint64_t get_trace_hash() const { return cluster_.simulator.get_trace_hash(); }

 private:
  struct GuardRecord : ListHook {
    ResourceId resource = 0;
    LockMode mode = kNone;
  };

  void expect_true(bool condition, std::string_view violation, ResourceId resource) {
    if (!condition && violations_.size() < 5) {
      violations_.push_back(fmt::format("{}: resource {} at {} ns", violation, resource,
                                        cluster_.simulator.get_elapsed_time().count()));
    }
  }

  void start_workers(uint32_t slot) {
    worker_counts_[slot] = kWorkersPerNode;
    for (int index = 0; index < kWorkersPerNode; ++index) {
      cluster_.nodes[slot]->process.spawn(run_worker(slot));
    }
    cluster_.nodes[slot]->process.spawn(drop_references(slot));
  }

  Task<> run_worker(uint32_t slot) {
    while (!is_stopping_) {
      co_await sleep_for(random_.draw_duration(0ms, 4ms));
      if (random_.draw_chance(0.2)) {
        co_await run_with_timeout(run_operation(slot), random_.draw_duration(0ms, 3ms));
      } else {
        co_await run_operation(slot);
      }
    }
    --worker_counts_[slot];
  }

  Task<> drop_references(uint32_t slot) {
    TestNode& node = *cluster_.nodes[slot];
    while (true) {
      co_await sleep_for(random_.draw_duration(0ms, 5ms));
      const ResourceId resource = draw_resource();
      if (node.owner.references.erase(resource) != 0) {
        reference_ids_.erase({resource, slot});
        node.client->notify_dereferenced(resource);
      }
    }
  }

  ResourceId draw_resource(uint64_t first_index = 0) {
    return random_.draw_between(first_index, resource_count_ - 1) * kShardGroupSize;
  }

  LockMode draw_mode() {
    return random_.draw_element(std::array{kShared, kShared, kSharedWrite, kExclusive, kExclusive});
  }

  Task<> run_operation(uint32_t slot) {
    const ResourceId resource = draw_resource();
    if (random_.draw_chance(0.03)) {
      co_await check_sole_holder(slot, resource);
    } else if (random_.draw_chance(0.1)) {
      co_await check_snapshot(slot, resource);
    } else if (random_.draw_chance(0.1)) {
      cluster_.nodes[slot]->client->prefetch(resource, draw_mode());
    } else if (random_.draw_chance(0.2)) {
      co_await check_coalescing(slot, resource);
    } else {
      co_await use_locks(slot, resource);
    }
  }

  // No other node's reference may last from before the wait until after it.
  Task<> check_sole_holder(uint32_t slot, ResourceId resource) {
    const uint64_t last_id_before_wait = last_reference_id_;
    co_await cluster_.nodes[slot]->client->wait_until_sole_holder(resource);
    for (const auto& [key, reference_id] : reference_ids_) {
      expect_true(key.first != resource || key.second == slot || reference_id > last_id_before_wait,
                  "sole holder despite a reference", resource);
    }
  }

  // A snapshot, or else the disk, has every version that was written before the call.
  Task<> check_snapshot(uint32_t slot, ResourceId resource) {
    const uint64_t earlier_version = latest_versions_[resource];
    const SharedBytes value = co_await cluster_.nodes[slot]->client->read_snapshot(resource);
    const uint64_t version =
        value ? *ByteReader(*value).read_struct<uint64_t>() : cluster_.disk[resource];
    expect_true(version >= earlier_version, "stale snapshot", resource);
  }

  // A coalesced call needs an overwrite of its key that was made during the call and is on the
  // disk.
  Task<> check_coalescing(uint32_t slot, ResourceId resource) {
    TestNode& node = *cluster_.nodes[slot];
    const std::string key = random_.draw_chance(0.8) ? "a" : "b";
    const uint64_t earlier_version = latest_versions_[resource];
    const LockGuard guard = co_await node.client->acquire_unless_overwritten(resource, key);
    std::set<uint64_t>& versions = overwrite_versions_[{resource, key}];
    if (guard) {
      check_exclusion(slot, resource, kExclusive);
      node.owner.write_version(resource, guard, ++latest_versions_[resource]);
      guard.record_overwrite(key);
      versions.insert(latest_versions_[resource]);
    } else {
      const auto overwrite = versions.upper_bound(earlier_version);
      expect_true(overwrite != versions.end() && *overwrite <= cluster_.disk[resource],
                  "coalesced without an overwrite", resource);
    }
  }

  // Holds `resource` while it sometimes takes higher resources.
  Task<> use_locks(uint32_t slot, ResourceId resource) {
    TestNode& node = *cluster_.nodes[slot];
    LockGuard guard = node.client->try_acquire(resource, draw_mode());
    if (!guard) {
      guard = co_await node.client->acquire(resource, draw_mode());
    }
    if (guard.get_mode() == kShared && random_.draw_chance(0.2)) {
      guard.try_upgrade();
    }
    check_exclusion(slot, resource, guard.get_mode());
    GuardRecord record{.resource = resource, .mode = guard.get_mode()};
    guards_.push_back(record);
    if (covers_value(guard.get_mode())) {
      expect_true(node.owner.read_version(resource, guard) == latest_versions_[resource],
                  "stale version", resource);
    }
    if (guard.get_mode() == kExclusive && random_.draw_chance(0.8)) {
      node.owner.write_version(resource, guard, ++latest_versions_[resource]);
    }
    if (random_.draw_chance(0.1) && node.owner.references.insert(resource).second) {
      reference_ids_[{resource, slot}] = ++last_reference_id_;
    }
    if (random_.draw_chance(0.2)) {
      guard.return_when_idle();
    }
    const uint64_t next_index = resource / kShardGroupSize + 1;
    if (next_index < resource_count_ && random_.draw_chance(0.3)) {
      co_await use_locks(slot, draw_resource(next_index));
    } else if (random_.draw_chance(0.7)) {
      co_await sleep_for(random_.draw_duration(0us, 500us));
    }
  }

  // The modes of a failed node count until it is recovered.
  void check_exclusion(uint32_t slot, ResourceId resource, LockMode mode) {
    const auto is_conflict = [](LockMode first, LockMode second) {
      return first > kReference && second > kReference && (first != second || first == kExclusive);
    };
    for (const GuardRecord& record : guards_) {
      expect_true(record.resource != resource || !is_conflict(record.mode, mode),
                  "conflicting guards", resource);
    }
    for (uint32_t other = 0; other < kNodeCount; ++other) {
      expect_true(
          other == slot || !cluster_.nodes[other] ||
              !is_conflict(cluster_.get_mode(other, resource), cluster_.get_mode(slot, resource)),
          "conflicting node modes", resource);
    }
    expect_true(!cluster_.nodes[slot]->owner.active_write_backs.contains(resource),
                "guard during write_back", resource);
  }

  // Active, then recovering, then absent, then active again.
  void advance_node_state(uint32_t slot, KillMode kill_mode) {
    switch (cluster_.view.nodes[slot].state) {
      case NodeState::kActive:
        cluster_.kill_node(slot, kill_mode);
        break;
      case NodeState::kRecovering:
        cluster_.recover_node(slot);
        std::erase_if(reference_ids_, [&](const auto& item) { return item.first.second == slot; });
        break;
      case NodeState::kAbsent:
      case NodeState::kRejoining:
        cluster_.admit_node(slot);
        start_workers(slot);
        break;
    }
    publish_view();
  }

  void publish_view() { cluster_.publish_view_with_delay(random_.draw_chance(0.5) ? 1ms : 80ms); }

  void inject_fault() {
    SimulatedNetwork& network = cluster_.simulator.get_network();
    const uint32_t slot = random_.draw_below(kNodeCount);
    const uint32_t id = random_.draw_below(kServerCount);
    const std::string node_host = TestCluster::get_node_host(slot);
    const std::string server_host = TestCluster::get_server_host(id);
    const KillMode kill_mode = random_.draw_chance(0.5) ? KillMode::kHost : KillMode::kProcess;
    const uint64_t fault = random_.draw_below(10);
    if (fault == 0) {
      advance_node_state(slot, kill_mode);
    } else if (fault == 1 && cluster_.servers[id]) {
      cluster_.kill_server(id, kill_mode);
      publish_view();
    } else if (fault == 2 && cluster_.servers[id]) {
      // Deposes a running server, which continues to serve the nodes that have an older view.
      cluster_.view.lock_server_instances[id] = 0;
      publish_view();
    } else if (fault == 3) {
      network.partition_one_way(node_host, server_host);
    } else if (fault == 4) {
      network.partition_one_way(server_host, node_host);
    } else if (fault == 5 && cluster_.servers[id]) {
      cluster_.servers[id]->process.pause();
    } else if (fault < 8) {
      network.reset_connections(node_host, server_host);
      network.heal(node_host, server_host);
    } else {
      repair_cluster();
    }
  }

  void repair_cluster() {
    cluster_.simulator.get_network().heal_all();
    for (uint32_t id = 0; id < kServerCount; ++id) {
      if (const auto& server = cluster_.servers[id]) {
        server->process.resume();
        cluster_.view.lock_server_instances[id] = server->service->get_status().instance;
      } else {
        cluster_.start_server(id);
      }
    }
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      while (cluster_.view.nodes[slot].state != NodeState::kActive) {
        advance_node_state(slot, KillMode::kProcess);
      }
    }
    publish_view();
  }

  TestCluster cluster_;
  Random& random_;
  uint64_t resource_count_;
  bool is_stopping_ = false;
  std::array<int, kNodeCount> worker_counts_{};
  IntrusiveList<GuardRecord> guards_;
  VersionMap latest_versions_;
  std::map<std::pair<ResourceId, std::string>, std::set<uint64_t>> overwrite_versions_;
  std::map<std::pair<ResourceId, uint32_t>, uint64_t> reference_ids_;  // By resource and slot.
  uint64_t last_reference_id_ = 0;
  std::vector<std::string> violations_;
};

using RandomScheduleTest = LockFixture;

// The partitions and pauses of a schedule outlast the ping timeout only with a short lease.
constexpr Duration kShortLease = 100ms;
constexpr uint64_t kSeedShardCount = 8;

uint64_t get_seed_count() {
  const char* text = std::getenv("TANDEMFS_LOCK_SEED_COUNT");
  return text == nullptr ? 800 : std::stoull(text);
}

// The parameter is the index of a shard of the seeds.
class RandomScheduleShardTest : public LockFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static void run_schedules(Duration lease) {
    for (uint64_t seed = 1 + GetParam(); seed <= get_seed_count(); seed += kSeedShardCount) {
      ASSERT_THAT(RandomSchedule(seed, lease).run_schedule(), testing::IsEmpty())
          << "seed " << seed;
    }
  }
};

TEST_P(RandomScheduleShardTest, KeepsExclusionFreshnessAndProgress) {
  run_schedules(ClusterConfig().lease);
}

TEST_P(RandomScheduleShardTest, KeepsExclusionFreshnessAndProgressThroughPingTimeouts) {
  run_schedules(kShortLease);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomScheduleShardTest,
                         testing::Range(uint64_t{0}, kSeedShardCount));

// Runs the seeds of all shards until each of the counters has risen.
void expect_counters_to_rise(Duration lease, std::initializer_list<const char*> counter_names) {
  std::map<std::string, CounterDelta> unchanged_counters;
  for (const char* name : counter_names) {
    unchanged_counters.emplace(name, name);
  }
  for (uint64_t seed = 1; seed <= get_seed_count() && !unchanged_counters.empty(); ++seed) {
    RandomSchedule(seed, lease).run_schedule();
    std::erase_if(unchanged_counters,
                  [](const auto& entry) { return entry.second.get_value() > 0; });
  }
  for (const auto& [name, delta] : unchanged_counters) {
    ADD_FAILURE() << name << " did not rise in " << get_seed_count() << " seeds";
  }
}

TEST_F(RandomScheduleTest, FixedSeedsReachRarePaths) {
  expect_counters_to_rise(
      ClusterConfig().lease,
      {"lock.client.crossed_revocations", "lock.client.evictions", "lock.client.ignored_frames",
       "lock.server.absorbed_requests", "lock.server.evicted_values", "lock.server.granted_values",
       "lock.server.ignored_frames", "lock.server.replaced_connections"});
}

TEST_F(RandomScheduleTest, FixedSeedsReachPingTimeouts) {
  expect_counters_to_rise(kShortLease,
                          {"lock.client.silence_reconnects", "lock.server.replaced_connections"});
}

TEST_F(RandomScheduleTest, IsDeterministic) {
  const auto compute_trace_hash = [] {
    RandomSchedule schedule(5);
    schedule.run_schedule();
    return schedule.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(), compute_trace_hash());
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST(PlantedLockBugTest, IsDetectedByRandomSchedules) {
  for (const PlantedBug bug :
       {PlantedBug::kRegrantBeforeReplay, PlantedBug::kKeepPageAfterRevocation,
        PlantedBug::kReleaseBeforeWriteHome, PlantedBug::kGrantBeforeAllReports,
        PlantedBug::kCoalesceLaterRequest}) {
    planted_bug = bug;
    bool is_detected = false;
    for (uint64_t seed = 1; seed <= 200 && !is_detected; ++seed) {
      is_detected = !RandomSchedule(seed).run_schedule().empty();
    }
    EXPECT_TRUE(is_detected) << "bug " << static_cast<int>(bug);
  }
  planted_bug = PlantedBug::kNone;
}
#endif

}  // namespace
}  // namespace tandemfs
