// Faults that must cost no file lock, and no waiter's position.

#include "counters.h"
#include "file_system_fixture.h"
#include "fs/coherence/file_locks.h"
#include "membership/server_link.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class FileLockRetentionTest : public FileSystemTest, public testing::WithParamInterface<uint64_t> {
 protected:
  FileLockRetentionTest() : FileSystemTest({.node_count = 3, .flush_latency = 5ms}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    expect_faults();
    inode = create_file(0, root, "file");
    ASSERT_TRUE(sync(0, inode));
    ASSERT_TRUE(run(0, set_lock(0, /*owner=*/100, FileLockType::kExclusive)));
  }
  void TearDown() override {
    EXPECT_EQ(get_counter("fs.lost_file_lock_holders"), initial_loss_count);
    FileSystemTest::TearDown();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host);
    }
  }

  Task<Status> set_lock(uint32_t node, uint64_t owner, FileLockType type) {
    TaskScope interruption;
    const FileLockRequest request{
        .inode = inode, .handle = 1, .lock = {.owner = owner, .type = type}};
    co_return co_await get_node(node).get_file_locks().set_lock(request, &interruption);
  }
  Task<> lock_and_unlock(uint32_t node, uint64_t owner) {
    EXPECT_TRUE(co_await set_lock(node, owner, FileLockType::kExclusive));
    granted_owners.push_back(owner);
    EXPECT_TRUE(co_await set_lock(node, owner, FileLockType::kUnlocked));
  }
  void pause_host(HostId host, Duration duration) {
    cluster.find_process(host)->pause();
    simulator.run_for(duration);
    cluster.find_process(host)->resume();
  }

  const uint64_t initial_loss_count = get_counter("fs.lost_file_lock_holders");
  Random random{GetParam()};
  InodeId inode;
  std::vector<uint64_t> granted_owners;
};

TEST_P(FileLockRetentionTest, OverlappingServerFaultsCostNoLock) {
  cluster.spawn_client(1, lock_and_unlock(1, 1));
  for (int step = 0; step < 40; ++step) {
    const HostId host =
        random.draw_chance(0.6)
            ? kBlockServerHost
            : HostId{Role::kLockServer, static_cast<uint32_t>(random.draw_below(2))};
    const Duration duration = random.draw_duration({}, 4s);
    const uint64_t abandonment_count = get_counter("membership.abandoned_admissions");
    if (random.draw_chance(0.7)) {
      pause_host(host, duration);
    } else {
      cluster.kill_process(host, random.draw_chance(0.5) ? KillMode::kHost : KillMode::kProcess);
      simulator.run_for(duration);
      cluster.start_process(host);
    }
    // The next fault begins during the recovery from this one.
    for (Duration elapsed{};
         elapsed < 1s && get_counter("membership.abandoned_admissions") == abandonment_count;
         elapsed += 2ms) {
      simulator.run_for(2ms);
    }
    simulator.run_for(random.draw_duration({}, 100ms));
    ASSERT_THAT(granted_owners, testing::IsEmpty()) << "step " << step;
  }
  simulator.run_for(5s);
  EXPECT_THAT(granted_owners, testing::IsEmpty());
}

// Sends the heartbeats of a refused process that has the ID of node 0.
struct RefusedNode final : ServerLink::Owner {
  Heartbeat make_heartbeat() override { return {.instance = 1}; }
  void handle_reply(const Heartbeat& /*heartbeat*/, const HeartbeatReply& /*reply*/) override {}

  Task<> send_heartbeats(Network& network, ClusterConfig config, uint32_t server_id) {
    ViewTracker views;
    ServerLink link(network, config, server_id, views, *this);
    while (true) {
      co_await sleep_for(2ms);
      link.request_heartbeat();
    }
  }
};

TEST_P(FileLockRetentionTest, RefusedProcessWithTheSameNodeIdCostsNoLock) {
  cluster.spawn_client(1, lock_and_unlock(1, 1));
  RefusedNode refused_node;
  SimulatedProcess& process = simulator.create_process("refused");
  for (uint32_t server_id = 0; server_id < 2; ++server_id) {
    process.spawn(refused_node.send_heartbeats(process, cluster.get_config(), server_id));
  }
  for (int step = 0; step < 3; ++step) {
    simulator.get_network().reset_connections("node0", "block");
    simulator.run_for(random.draw_duration(1s, 2s));
  }
  process.kill();
  EXPECT_THAT(granted_owners, testing::IsEmpty());
}

TEST_P(FileLockRetentionTest, FenceDuringARejoinCostsNoUncontendedLock) {
  for (int step = 0; step < 20; ++step) {
    pause_host({Role::kNode, 0}, 3s);
    const uint64_t admission_count = get_counter("membership.admissions");
    ASSERT_TRUE(simulator.run_until(
        [&] { return get_counter("membership.admissions") > admission_count; }));
    simulator.run_for(random.draw_duration({}, 30ms));
  }
  simulator.run_for(5s);
}

TEST_P(FileLockRetentionTest, WaitersKeepTheirOrderAcrossLockServerRestarts) {
  std::vector<uint64_t> expected_owners;
  for (uint64_t owner = 0; owner < 10; ++owner) {
    const auto node = static_cast<uint32_t>(random.draw_below(3));
    cluster.spawn_client(node, lock_and_unlock(node, owner));
    expected_owners.push_back(owner);
    simulator.run_for(100ms);
  }
  for (uint32_t index = 0; index < 2; ++index) {
    cluster.request_lock_server_stop(index);
    simulator.run_for(2s);
    cluster.start_all_processes();
    simulator.run_for(2s);
  }
  ASSERT_TRUE(run(0, set_lock(0, /*owner=*/100, FileLockType::kUnlocked)));
  simulator.run_for(1s);
  EXPECT_EQ(granted_owners, expected_owners);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FileLockRetentionTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace tandemfs
