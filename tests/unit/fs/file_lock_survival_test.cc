// The file locks of a node that is silent, or whose process is replaced.

#include "counters.h"
#include "file_system_fixture.h"
#include "fs/coherence/file_locks.h"
#include "memory_restart_recorder.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using enum FileLockType;

constexpr uint32_t kNodeCount = 3;
constexpr HostId kHolderHost{Role::kNode, 0};

class FileLockSurvivalTest : public FileSystemTest {
 protected:
  FileLockSurvivalTest() : FileSystemTest({.node_count = kNodeCount}) {}

  void SetUp() override {
    cluster.adjust_mount_options = [this](MountOptions& options) {
      recorders[options.node_id].configure_mount(options);
    };
    FileSystemTest::SetUp();
    expect_faults();
    file = create_file(1, root, "file");
  }
  void TearDown() override {
    FileSystemTest::TearDown();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host);
    }
  }

  FileLocks& get_locks(uint32_t node) { return get_node(node).get_file_locks(); }
  // Each owner has a handle and a user of its own.
  FileLockRequest make_request(uint32_t owner, FileLockType type, ByteRange range = {}) const {
    return {.inode = file, .handle = owner, .lock = {owner, range, owner, type}, .uid = owner};
  }
  int try_lock(uint32_t node, FileLockType type, ByteRange range = {}) {
    return get_error(run(node, get_locks(node).set_lock(make_request(node + 1, type, range))));
  }
  // Node 0 holds the lock, and node 1 waits for it.
  void start_contention() {
    ASSERT_EQ(try_lock(0, kExclusive), 0);
    const auto wait_for_lock = [](FileLockSurvivalTest& test) -> Task<> {
      TaskScope interruption;
      EXPECT_TRUE(
          co_await test.get_locks(1).set_lock(test.make_request(2, kExclusive), &interruption));
      test.is_granted = true;
    };
    cluster.spawn_client(1, wait_for_lock(*this));
    simulator.run_for(100ms);
  }
  Duration measure_time_until_grant() {
    const Duration start_time = simulator.get_elapsed_time();
    EXPECT_TRUE(simulator.run_until([this] { return is_granted; }));
    return simulator.get_elapsed_time() - start_time;
  }
  void expect_lock_is_kept() {
    mount_all_nodes();
    simulator.run_for(40s);
    EXPECT_FALSE(is_granted);
    EXPECT_EQ(try_lock(0, kUnlocked), 0);
    EXPECT_LT(measure_time_until_grant(), 100ms);
  }
  void expect_lock_is_lost() {
    mount_all_nodes();
    EXPECT_EQ(try_lock(0, kExclusive), EIO);
  }
  void exit_for_reload(uint32_t node) {
    run(node, get_node(node).suspend_membership());
    cluster.kill_process({Role::kNode, node});
  }
  void crash_lock_servers() {
    for (uint32_t index = 0; index < 2; ++index) {
      cluster.kill_process({Role::kLockServer, index});
      cluster.start_process({Role::kLockServer, index});
    }
  }

  std::array<MemoryRestartRecorder, kNodeCount> recorders;
  InodeId file;
  bool is_granted = false;
};

TEST_F(FileLockSurvivalTest, PausedNodeKeepsItsLockAndDelaysNoOtherCall) {
  start_contention();
  ASSERT_TRUE(write(0, file, 0, "data"));
  // After this, the server asks node 0 before it reports a conflict.
  const auto wait_for_nothing = []() -> Task<> { co_return; };
  ASSERT_TRUE(run(0, get_locks(0).close_descriptor(file, {.file = {1, 99}}, wait_for_nothing)));
  get_process(0).pause();
  const Duration start_time = simulator.get_elapsed_time();
  EXPECT_EQ(try_lock(2, kShared), EAGAIN);
  EXPECT_EQ(read(2, file), "data");
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 3s);
  simulator.run_for(26s);
  EXPECT_EQ(try_lock(2, kShared), EAGAIN);
  get_process(0).resume();
  expect_lock_is_kept();
}

TEST_F(FileLockSurvivalTest, IsolatedNodeKeepsItsLock) {
  start_contention();
  simulator.get_network().isolate("node0");
  simulator.run_for(27s);
  simulator.get_network().heal_all();
  expect_lock_is_kept();
}

// The node closes its connections after a timeout, and the servers see that.
TEST_F(FileLockSurvivalTest, NodeThatHearsNoServerKeepsItsLock) {
  start_contention();
  for (const char* server : {"lock0", "lock1", "block"}) {
    simulator.get_network().partition_one_way(server, "node0");
  }
  simulator.run_for(27s);
  simulator.get_network().heal_all();
  expect_lock_is_kept();
}

// As behind a firewall that rejects packets.
TEST_F(FileLockSurvivalTest, NodeWhoseConnectionsAreResetKeepsItsLock) {
  start_contention();
  for (const char* server : {"lock0", "lock1", "block"}) {
    simulator.get_network().partition_one_way(server, "node0");
    simulator.get_network().reset_connections("node0", server);
  }
  simulator.run_for(20s);
  simulator.get_network().heal_all();
  expect_lock_is_kept();
}

TEST_F(FileLockSurvivalTest, NodeThatIsCutOffFromTheArrayKeepsItsLock) {
  start_contention();
  simulator.get_network().partition("node0", "block");
  simulator.run_for(27s);
  simulator.get_network().heal_all();
  expect_lock_is_kept();
}

TEST_F(FileLockSurvivalTest, SilentNodeLosesItsLockAfterFifteenLeases) {
  start_contention();
  get_process(0).pause();
  EXPECT_THAT(measure_time_until_grant(), testing::AllOf(testing::Gt(29s), testing::Lt(31s)));
  get_process(0).resume();
  expect_lock_is_lost();
}

TEST_F(FileLockSurvivalTest, ExitWithoutASuccessorReleasesTheLock) {
  start_contention();
  cluster.kill_process(kHolderHost);
  EXPECT_LT(measure_time_until_grant(), 3s);
  expect_lock_is_lost();
}

TEST_F(FileLockSurvivalTest, ExitDuringAPauseReleasesTheLock) {
  start_contention();
  get_process(0).pause();
  simulator.run_for(10s);
  ASSERT_FALSE(is_granted);
  cluster.kill_process(kHolderHost);
  EXPECT_LT(measure_time_until_grant(), 3s);
}

TEST_F(FileLockSurvivalTest, NewMountReleasesTheLockOfAPoweredOffMachine) {
  start_contention();
  cluster.kill_process(kHolderHost, KillMode::kHost);
  simulator.run_for(10s);
  ASSERT_FALSE(is_granted);
  recorders[0] = {};
  cluster.start_process(kHolderHost);
  EXPECT_LT(measure_time_until_grant(), 1s);
}

TEST_F(FileLockSurvivalTest, NewLockServerDoesNotWaitForASilentNode) {
  start_contention();
  get_process(0).pause();
  simulator.run_for(10s);
  crash_lock_servers();
  EXPECT_LT(measure_time_until_grant(), 3s);
  get_process(0).resume();
  expect_lock_is_lost();
}

TEST_F(FileLockSurvivalTest, SuccessorKeepsAContendedLock) {
  start_contention();
  cluster.kill_process(kHolderHost);
  expect_lock_is_kept();
}

TEST_F(FileLockSurvivalTest, SuccessorWithoutAnIdentityKeepsAContendedLock) {
  start_contention();
  cluster.kill_process(kHolderHost);
  recorders[0].erase_identity();
  expect_lock_is_kept();
}

TEST_F(FileLockSurvivalTest, ReloadBesideARestartOfTheLockServersKeepsAContendedLock) {
  start_contention();
  exit_for_reload(0);
  crash_lock_servers();
  expect_lock_is_kept();
}

TEST_F(FileLockSurvivalTest, SlowReloadKeepsAContendedLock) {
  start_contention();
  exit_for_reload(0);
  simulator.run_for(20s);
  expect_lock_is_kept();
}

TEST_F(FileLockSurvivalTest, LateSuccessorKeepsAnUncontendedLockAfterTheLockServersHaveCrashed) {
  ASSERT_EQ(try_lock(0, kExclusive), 0);
  cluster.kill_process(kHolderHost);
  simulator.run_for(5s);
  crash_lock_servers();
  simulator.run_for(5s);
  mount_all_nodes();
  EXPECT_EQ(try_lock(1, kShared), EAGAIN);
  EXPECT_EQ(try_lock(0, kUnlocked), 0);
}

TEST_F(FileLockSurvivalTest, SuccessorHasExactlyTheRangesOfItsPredecessor) {
  ASSERT_EQ(try_lock(0, kExclusive, {1, 6}), 0);
  ASSERT_EQ(try_lock(0, kShared, {2, 3}), 0);
  ASSERT_EQ(try_lock(0, kUnlocked, {4, 5}), 0);
  for (int crash_count = 0; crash_count < 2; ++crash_count) {
    cluster.kill_process(kHolderHost);
    mount_all_nodes();
  }
  std::string types;
  for (uint64_t offset = 0; offset < 7; ++offset) {
    const auto conflict =
        run(1, get_locks(1).find_conflict(make_request(2, kExclusive, {offset, offset + 1})));
    types += "-rw"[static_cast<size_t>(conflict.value().value_or(FileLock()).type)];
  }
  EXPECT_EQ(types, "-wrw-w-");
  ASSERT_EQ(try_lock(0, kUnlocked), 0);
  EXPECT_THAT(recorders[0].list_ranges(), testing::IsEmpty());
  EXPECT_THAT(recorders[0].list_holders(), testing::IsEmpty());
}

// Node 0 has a shared lock of byte 0, and an exclusive one of each other even byte. The parameters
// are the byte and the type that another node locks meanwhile, and whether those conflict.
class OtherRangeTest
    : public FileLockSurvivalTest,
      public testing::WithParamInterface<std::tuple<uint64_t, FileLockType, bool>> {};

TEST_P(OtherRangeTest, CrashOfTheLockServersCostsOnlyALockThatConflicted) {
  const auto [offset, type, is_conflict] = GetParam();
  for (uint64_t start = 0; start < 1200; start += 2) {  // More ranges than fit in a query.
    ASSERT_EQ(try_lock(0, start == 0 ? kShared : kExclusive, {start, start + 1}), 0);
  }
  get_process(0).pause();
  wait_for_file_lock_release();
  ASSERT_EQ(try_lock(1, type, {offset, offset + 1}), 0);
  ASSERT_EQ(try_lock(1, kUnlocked), 0);
  crash_lock_servers();
  simulator.run_for(5s);
  get_process(0).resume();
  EXPECT_EQ(try_lock(0, kUnlocked), is_conflict ? EIO : 0);
}

INSTANTIATE_TEST_SUITE_P(Uses, OtherRangeTest,
                         testing::Values(std::tuple(0, kShared, false),
                                         std::tuple(0, kExclusive, true),
                                         std::tuple(1, kExclusive, false),
                                         std::tuple(2, kShared, true),
                                         std::tuple(1198, kShared, true)));

// The first successor is admitted without the locks, and dies at each step of its rejoin.
class InterruptedSuccessorTest : public FileLockSurvivalTest,
                                 public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(InterruptedSuccessorTest, NextOneRestoresNoLockThatWasTaken) {
  const auto [crashes_servers, step_count] = GetParam();
  start_contention();
  cluster.kill_process(kHolderHost);
  measure_time_until_grant();
  ASSERT_EQ(try_lock(1, kUnlocked), 0);
  if (crashes_servers) {
    crash_lock_servers();
    simulator.run_for(5s);
  }
  const uint64_t admission_count = get_counter("membership.admissions");
  const auto count_steps = [] {
    return get_counter("lock.client.file_lock_messages") +
           get_counter("lock.server.file_lock_proposals") +
           get_counter("fs.lost_file_lock_holders");
  };
  const uint64_t final_step_count = count_steps() + step_count;
  cluster.start_process(kHolderHost);
  ASSERT_TRUE(simulator.run_until([&] {
    return get_counter("membership.admissions") > admission_count &&
           (count_steps() >= final_step_count || cluster.is_mounted(0));
  }));
  cluster.kill_process(kHolderHost);
  expect_lock_is_lost();
}

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedSuccessorTest,
                         testing::Combine(testing::Bool(), testing::Range(0, 7)));

TEST_F(FileLockSurvivalTest, RejoinKeepsManyUncontendedLocksAfterTheLockServersHaveCrashed) {
  constexpr uint32_t kLockCount = 20'000;
  for (uint32_t index = 0; index < kLockCount; ++index) {
    FileLockRequest request = make_request(1, kExclusive);
    request.inode.generation += index;
    ASSERT_TRUE(run(0, get_locks(0).set_lock(request)));
  }
  get_process(0).pause();
  simulator.run_for(5s);
  crash_lock_servers();
  simulator.run_for(5s);
  // All batches together take longer than the timeout of one.
  simulator.get_network().set_latency({.minimum = 50ms, .maximum = 50ms});
  const uint64_t lost_count = get_counter("fs.lost_file_lock_holders");
  get_process(0).resume();
  get_attributes(0, root);
  EXPECT_EQ(get_counter("fs.lost_file_lock_holders"), lost_count);
}

// Two owners on each node take turns with one lock, while faults hit all nodes.
class RandomSurvivalTest : public FileLockSurvivalTest,
                           public testing::WithParamInterface<uint64_t> {
 protected:
  Task<> run_owner(uint32_t node, uint32_t owner) {
    FileLocks& locks = get_locks(node);
    const FileLockRequest request = make_request(owner, kExclusive);
    std::optional<uint64_t>& own_grant = grant_indexes[owner];
    while (true) {
      TaskScope interruption;
      if (!own_grant && co_await locks.set_lock(request, &interruption)) {
        own_grant = ++grant_count;
      }
      co_await sleep_for(random.draw_duration({}, 200ms));
      if (own_grant) {
        const int error = get_error(co_await locks.set_lock(request));
        EXPECT_TRUE(error == EIO || (error == 0 && own_grant == grant_count))
            << "owner " << owner << " got error " << error;
        loss_count += error == 0 ? 0 : 1;
        own_grant.reset();
      }
      EXPECT_TRUE(co_await locks.release_handle(file, owner));
    }
  }

  void run_faults(const std::function<void(uint32_t node)>& inject_fault) {
    cluster.on_mounted = [this](uint32_t node) {
      cluster.spawn_client(node, run_owner(node, 2 * node + 1));
      cluster.spawn_client(node, run_owner(node, 2 * node + 2));
    };
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.on_mounted(node);
    }
    for (int step = 0; step < 200; ++step) {
      inject_fault(static_cast<uint32_t>(random.draw_below(kNodeCount)));
      cluster.start_all_processes();
      // The next fault often hits the recovery from this one.
      simulator.run_for(random.draw_duration({}, random.draw_chance(0.5) ? 100ms : 3s));
    }
    mount_all_nodes();
    const uint64_t final_grant_count = grant_count + 20;
    EXPECT_TRUE(simulator.run_until([&] { return grant_count >= final_grant_count; }));
  }

  void replace_process(uint32_t node) {
    if (cluster.is_mounted(node) && random.draw_chance(0.3)) {
      exit_for_reload(node);
    } else {
      cluster.kill_process({Role::kNode, node});
    }
  }
  void pause_node(uint32_t node, Duration max_duration) {
    get_process(node).pause();
    simulator.run_for(random.draw_duration({}, max_duration));
    get_process(node).resume();
  }

  Random random{GetParam()};
  std::map<uint32_t, std::optional<uint64_t>> grant_indexes;  // By owner, while it holds the lock.
  uint64_t grant_count = 0;
  uint64_t loss_count = 0;
};

TEST_P(RandomSurvivalTest, ShortFaultsOfNodesCostNoLock) {
  run_faults([this](uint32_t node) {
    // A process that is paused before it has connected is no successor.
    if (cluster.is_mounted(node) && random.draw_chance(0.2)) {
      pause_node(node, 20s);
      get_attributes(node, root);  // A second pause would extend the same silence.
      return;
    }
    replace_process(node);
    if (random.draw_chance(0.3)) {
      recorders[node].erase_identity();
    }
  });
  EXPECT_EQ(loss_count, 0);
}

TEST_P(RandomSurvivalTest, NoHolderRunsAfterItsLockWasTaken) {
  run_faults([this](uint32_t node) {
    const HostId lock_server{Role::kLockServer, static_cast<uint32_t>(random.draw_below(2))};
    if (random.draw_chance(0.3)) {
      const HostId server = random.draw_chance(0.3) ? kBlockServerHost : lock_server;
      cluster.kill_process(server);
      cluster.start_process(server);
    }
    if (random.draw_chance(0.2)) {
      pause_node(node, 40s);
      return;
    }
    replace_process(node);
    if (random.draw_chance(0.3)) {
      recorders[node].erase_identity();
    }
    simulator.run_for(random.draw_duration({}, random.draw_chance(0.4) ? 6s : 100ms));
  });
  EXPECT_GT(loss_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSurvivalTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace tandemfs
