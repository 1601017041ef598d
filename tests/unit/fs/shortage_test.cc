// ENOSPC follows the freeing of every closed orphan, and never costs a rejoining node a file.

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// The volume is full. Node 1 has `orphan` open, which is in the slot allocator of node 2.
class ShortageTest : public FaultInjectionTest {
 protected:
  explicit ShortageTest(uint32_t lock_server_count = 2)
      : FaultInjectionTest({.node_count = 3,
                            .lock_server_count = lock_server_count,
                            .is_inode_open = [this](InodeId inode) -> Task<bool> {
                              co_return inode != closed_inode;
                            }}) {}

  void SetUp() override {
    FaultInjectionTest::SetUp();
    file = create_file(0, root, "file");
    orphan = create_file(1, root, "orphan", "content");
    ASSERT_EQ(get_error(run(1, get_node(1).allocate_range(caller, orphan, 0, 0, kGibibyte))),
              ENOSPC);
    ASSERT_TRUE(unlink(2, root, "orphan"));
    simulator.run_for(5s);
  }

  void isolate_holder_for(Duration duration) {
    expect_faults();
    simulator.get_network().isolate("node1");
    get_process(0).spawn(end_isolation_after(duration));
  }
  Task<> end_isolation_after(Duration delay) {
    co_await sleep_for(delay);
    end_isolation();
  }
  Task<> drop_reference_after(Duration delay) {
    co_await sleep_for(delay);
    get_node(1).drop_references(orphan, 1);
  }
  void expect_orphan_survives_shortage() {
    EXPECT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
    simulator.run_for(20s);
    EXPECT_TRUE(run(1, get_node(1).read(orphan, 0, 7)));
  }

  InodeId file;
  InodeId orphan;
  InodeId closed_inode;
};

TEST_F(ShortageTest, KeepsTheOpenFileOfARejoiningNode) {
  isolate_holder_for(8s);
  expect_orphan_survives_shortage();
}

TEST_F(ShortageTest, KeepsAnOpenFileInAnAdoptedSlotAllocator) {
  cluster.request_unmount(2);
  ASSERT_TRUE(simulator.run_until([&] { return !cluster.find_process({Role::kNode, 2}); }));
  isolate_holder_for(8s);
  expect_orphan_survives_shortage();
}

TEST_F(ShortageTest, KeepsAnOpenFileThroughABlockServerRestart) {
  isolate_holder_for(8s);
  cluster.kill_process({Role::kBlockServer, 0});
  cluster.start_all_processes();
  expect_orphan_survives_shortage();
}

TEST_F(ShortageTest, PausedNodeKeepsItsOpenFileWithoutAShortage) {
  expect_faults();
  get_process(1).pause();
  simulator.run_for(300s);
  get_process(1).resume();
  EXPECT_TRUE(run(1, get_node(1).read(orphan, 0, 7)));
  drop_reference(1, orphan);
  simulator.run_for(10s);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
}

TEST_F(ShortageTest, IsolatedNodeKeepsItsOpenFileWithoutAShortage) {
  isolate_holder_for(300s);
  simulator.run_for(100s);
  cluster.kill_process(kBlockServerHost);
  cluster.start_all_processes();
  simulator.run_for(200s);
  EXPECT_TRUE(run(1, get_node(1).read(orphan, 0, 7)));
  drop_reference(1, orphan);
  simulator.run_for(10s);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
}

TEST_F(ShortageTest, NodeThatNoLockServerHasSeenKeepsItsOpenFile) {
  isolate_holder_for(300s);
  cluster.kill_process({Role::kLockServer, 0});
  cluster.kill_process({Role::kLockServer, 1});
  cluster.start_all_processes();
  simulator.run_for(300s);
  EXPECT_TRUE(run(1, get_node(1).read(orphan, 0, 7)));
}

TEST_F(ShortageTest, FreesTheOpenFileOfAHostWithoutPower) {
  expect_faults();
  cluster.kill_process({Role::kNode, 1}, KillMode::kHost);
  EXPECT_TRUE(write(0, file, 0, "data"));
}

TEST_F(ShortageTest, SpaceOfAHostWithoutPowerReturnsAfterAnHour) {
  expect_faults();
  cluster.kill_process({Role::kNode, 1}, KillMode::kHost);
  simulator.run_for(1h + 30s);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
}

TEST_F(ShortageTest, StatisticsCountOrphansKeptForAHostWithoutPowerAsFree) {
  expect_faults();
  const VolumeStatistics full = get_statistics(0);
  cluster.kill_process({Role::kNode, 1}, KillMode::kHost);
  simulator.run_for(30s);
  ASSERT_EQ(check_crash_image().orphan_count, 1U);
  const VolumeStatistics retained = get_statistics(0);
  EXPECT_EQ(retained.used_inode_count, full.used_inode_count - 1);
  EXPECT_EQ(get_statistics(2).free_bytes, retained.free_bytes);

  simulator.run_for(1h);
  ASSERT_EQ(check_crash_image().orphan_count, 0U);
  const VolumeStatistics freed = get_statistics(0);
  EXPECT_EQ(freed.used_inode_count, retained.used_inode_count);
  EXPECT_LE(retained.free_bytes, freed.free_bytes);
  EXPECT_GE(retained.free_bytes + kBlockBytes, freed.free_bytes);
}

TEST_F(ShortageTest, StatisticsCountTheOpenFileOfAPresentNodeAsUsed) {
  expect_faults();
  const uint64_t free_bytes = get_statistics(2).free_bytes;
  cluster.kill_process({Role::kNode, 0}, KillMode::kHost);
  simulator.run_for(30s);
  EXPECT_EQ(get_statistics(2).free_bytes, free_bytes);

  get_process(1).pause();
  simulator.run_for(30s);
  EXPECT_EQ(get_statistics(2).free_bytes, free_bytes);
  simulator.get_network().isolate("node1");
  simulator.run_for(30s);
  EXPECT_GT(get_statistics(2).free_bytes, free_bytes);
  end_isolation();
  get_process(1).resume();
  simulator.run_for(30s);
  EXPECT_EQ(get_statistics(2).free_bytes, free_bytes);
}

TEST_F(ShortageTest, KeepsTheOpenFileOfANodeThatStaysPaused) {
  expect_faults();
  get_process(1).pause();
  EXPECT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  cluster.request_unmount(2);
  simulator.run_for(60s);
  EXPECT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  get_process(1).resume();
  EXPECT_TRUE(run(1, get_node(1).read(orphan, 0, 7)));
  drop_reference(1, orphan);
  closed_inode = orphan;
  EXPECT_TRUE(write(0, file, 0, "data"));
}

TEST_F(ShortageTest, KeepsTheOpenFileOfANodeThatIsPausedAcrossARestartOfAllLockServers) {
  expect_faults();
  get_process(1).pause();
  cluster.kill_process({Role::kLockServer, 0});
  cluster.kill_process({Role::kLockServer, 1});
  cluster.start_all_processes();
  simulator.run_for(60s);
  EXPECT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  simulator.run_for(2h);
  EXPECT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  get_process(1).resume();
  EXPECT_TRUE(run(1, get_node(1).read(orphan, 0, 7)));
}

// The parameter is how the paused node ends.
class RestartedServersShortageTest : public ShortageTest,
                                     public testing::WithParamInterface<KillMode> {};

TEST_P(RestartedServersShortageTest, FreesTheOpenFileOnceThePausedNodeHasEnded) {
  expect_faults();
  get_process(1).pause();
  cluster.kill_process({Role::kLockServer, 0});
  cluster.kill_process({Role::kLockServer, 1});
  cluster.start_all_processes();
  simulator.run_for(60s);
  ASSERT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  cluster.kill_process({Role::kNode, 1}, GetParam());
  simulator.run_for(3s);
  EXPECT_TRUE(write(0, file, 0, "data"));
}

INSTANTIATE_TEST_SUITE_P(KillModes, RestartedServersShortageTest,
                         testing::Values(KillMode::kProcess, KillMode::kHost));

class ThreeServerShortageTest : public ShortageTest {
 protected:
  ThreeServerShortageTest() : ShortageTest(/*lock_server_count=*/3) {}
};

TEST_F(ThreeServerShortageTest, KeepsTheOpenFileOfAPausedNodeWhileAnyLockServerIsConnected) {
  expect_faults();
  get_process(1).pause();
  simulator.run_for(60s);
  // The pause keeps server 2 out of the election.
  cluster.find_process({Role::kLockServer, 2})->pause();
  cluster.kill_process({Role::kLockServer, 0});
  cluster.kill_process({Role::kLockServer, 1});
  cluster.start_all_processes();
  simulator.run_for(10s);
  cluster.find_process({Role::kLockServer, 2})->resume();
  simulator.run_for(30s);
  ASSERT_NE(cluster.get_coordinator(), 2U);
  EXPECT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  get_process(1).resume();
  EXPECT_TRUE(run(1, get_node(1).read(orphan, 0, 7)));
}

TEST_F(ShortageTest, FreesFilesThatAreYoungerThanAPause) {
  expect_faults();
  drop_reference(1, orphan);
  simulator.run_for(10s);
  get_process(1).pause();
  simulator.run_for(30s);
  for (int round = 0; round < 3; ++round) {
    const InodeId filler = closed_inode = create_file(0, root, "filler", "content");
    ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))),
              ENOSPC);
    drop_reference(0, filler);
    ASSERT_TRUE(unlink(2, root, "filler"));
  }
  EXPECT_TRUE(write(0, file, 0, "data"));
  get_process(1).resume();
}

TEST_F(ShortageTest, WaitsForTheSpaceOfAPausedNodeThatIsKilled) {
  expect_faults();
  get_process(1).pause();
  simulator.run_for(60s);
  cluster.kill_process({Role::kNode, 1});
  simulator.run_for(1s);
  EXPECT_TRUE(write(0, file, 0, "data"));
}

TEST_F(ShortageTest, FreesTheOpenFileOfAPausedNodeWhoseHostIsCutOff) {
  expect_faults();
  get_process(1).pause();
  simulator.run_for(60s);
  simulator.get_network().isolate("node1");
  simulator.run_for(1s);
  EXPECT_TRUE(write(0, file, 0, "data"));
  end_isolation();
  get_process(1).resume();
}

TEST_F(ShortageTest, SpaceReturnsWhenAPausedNodeIsKilled) {
  expect_faults();
  get_process(1).pause();
  simulator.run_for(60s);
  ASSERT_EQ(check_crash_image().orphan_count, 1U);
  cluster.kill_process({Role::kNode, 1});
  simulator.run_for(15s);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
}

TEST_F(ShortageTest, WaitsForTheSpaceOfADeadNodesOpenFile) {
  expect_faults();
  cluster.kill_process({Role::kNode, 1});
  EXPECT_TRUE(write(0, file, 0, "data"));
}

TEST_F(ShortageTest, DoesNotWaitForAGracePeriodIfAllOrphansAreOpen) {
  expect_faults();
  cluster.kill_process({Role::kNode, 2});
  const Duration start_time = simulator.get_elapsed_time();
  EXPECT_EQ(get_error(write(0, file, 0, "data")), ENOSPC);
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, 3000);
}

TEST_F(ShortageTest, WaitsForASlowEvictionAfterTheLastClose) {
  closed_inode = orphan;
  get_process(1).spawn(drop_reference_after(1s));
  EXPECT_TRUE(write(0, file, 0, "data"));
  simulator.run_for(1s);
}

TEST_F(ShortageTest, LaterOrphansDoNotEndTheWaitForAnEarlierOne) {
  constexpr int kFileCount = 20;
  drop_reference(1, orphan);
  for (int index = 0; index < kFileCount; ++index) {
    drop_reference(2, create_file(2, root, std::to_string(index)));
  }
  orphan = closed_inode = create_file(1, root, "orphan");
  ASSERT_EQ(get_error(run(1, get_node(1).allocate_range(caller, orphan, 0, 0, kGibibyte))), ENOSPC);
  ASSERT_TRUE(unlink(2, root, "orphan"));
  const auto unlink_files = [&]() -> Task<> {
    for (int index = 0; index < kFileCount; ++index) {
      co_await sleep_for(3ms);
      const std::string name = std::to_string(index);
      const Status status = co_await get_node(2).unlink(caller, root, name);
      EXPECT_TRUE(status);
    }
  };
  get_process(2).spawn(unlink_files());
  get_process(1).spawn(drop_reference_after(140ms));
  EXPECT_TRUE(write(0, file, 0, "data"));
  simulator.run_for(2s);
}

}  // namespace
}  // namespace tandemfs
