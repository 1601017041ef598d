// A node that keeps its lease although it is starved, slow or partly cut off.

#include "stall_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class ImpairedNodeTest : public SimulatedStallTest {
 protected:
  ImpairedNodeTest()
      : SimulatedStallTest({.node_count = 3, .lock_server_count = 2, .flush_latency = 1ms}) {}

  // Node 0 then has the exclusive lock of each directory on the path, and its changed page.
  void create_path(int depth) {
    InodeId directory = root;
    for (int level = 0; level < depth; ++level) {
      create_file(0, directory, std::string(200, 'x'));
      directory = create_directory(0, directory, "directory");
    }
  }

  Task<Status> resolve_path(uint32_t node, int depth) {
    InodeId directory = root;
    for (int level = 0; level < depth; ++level) {
      directory = CO_TRY(co_await get_node(node).lookup(caller, directory, "directory")).id;
    }
    co_return Status();
  }

  Task<Status> create_directories(uint32_t node) {
    // Enough inodes to need a shard of each server.
    for (int index = 0; index < 500; ++index) {
      const std::string name = std::to_string(node) + "." + std::to_string(index);
      CO_TRY(co_await get_node(node).create(caller, root, name, {.mode = S_IFDIR}));
    }
    co_return Status();
  }

  // Node 0 gets 13 turns in each lease meanwhile, and is not fenced.
  void wait_while_node_0_is_starved(const PendingCall& call) {
    SimulatedProcess& starved = get_process(0);
    starved.pause();
    for (int turn = 0; turn < 600 && !wait_for_call(call, 150ms); ++turn) {
      starved.resume();
      simulator.run_for(10us);
      starved.pause();
    }
    starved.resume();
  }
};

TEST_F(ImpairedNodeTest, QueuedCallsOfAStarvedNodeStallOthersNoLongerThanADeadOne) {
  const InodeId directory = create_directory(0, root, "directory");
  std::vector<std::string> names(40);
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = std::to_string(index);
    drop_reference(2, create_file(2, directory, names[index]));
  }
  create_file(0, directory, "own");
  // Each needs a turn for the lock of its file, while it has that of the directory.
  std::vector<PendingCall> removals;
  removals.reserve(names.size());
  for (const std::string& name : names) {
    removals.push_back(start_call(0, get_node(0).unlink(caller, directory, name)));
  }
  simulator.run_for(10us);
  const PendingCall call = start_create(1, directory, "message");
  wait_while_node_0_is_starved(call);
  ASSERT_TRUE(call->error);
  for (const PendingCall& removal : removals) {
    ASSERT_TRUE(wait_for_call(removal));
  }
  EXPECT_LE(call->duration / 1ms, kMaxStall / 1ms);
}

// The move needs a turn for the lock of each ancestor, while it has that of the source directory.
TEST_F(ImpairedNodeTest, StarvedNodeStallsOthersNoLongerThanADeadOne) {
  expect_faults();
  const InodeId source = create_directory(0, root, "source");
  create_directory(0, source, "moved");
  InodeId destination = root;
  for (int level = 0; level < 40; ++level) {
    destination = create_directory(2, destination, "directory");
  }
  const PendingCall move = start_call(
      0, get_node(0).rename(caller, source, "moved", destination, "moved", RenameMode::kReplace));
  simulator.run_for(5ms);
  const PendingCall call = start_call(
      1, get_node(1).rename(caller, root, "source", root, "renamed", RenameMode::kReplace));
  wait_while_node_0_is_starved(call);
  ASSERT_TRUE(call->error);
  ASSERT_TRUE(wait_for_call(move));
  EXPECT_LE(call->duration / 1ms, kMaxStall / 1ms);
}

// The parameters are the durations of node 0's pauses and turns, in ms.
class StarvedWalkTest : public ImpairedNodeTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

// Each handoff takes 30 ms, so a turn that renews the lease can be too short for the walk.
TEST_P(StarvedWalkTest, StallIsShort) {
  constexpr int kDepth = 6;
  const auto [pause_ms, turn_ms] = GetParam();
  expect_faults();
  create_path(kDepth);
  simulator.get_network().set_queue_delay("node1", 10ms);
  SimulatedProcess& starved = get_process(0);
  starved.pause();
  const PendingCall call = start_call(1, resolve_path(1, kDepth));
  for (int turn = 0; turn < 600 && !wait_for_call(call, pause_ms * 1ms); ++turn) {
    starved.resume();
    simulator.run_for(turn_ms * 1ms);
    starved.pause();
  }
  starved.resume();
  ASSERT_TRUE(call->error);
  EXPECT_LE(call->duration / 1ms, kMaxStall / 1ms);
}

INSTANTIATE_TEST_SUITE_P(PausesAndTurns, StarvedWalkTest,
                         testing::Combine(testing::Values(150, 300, 500, 800, 1200, 1600),
                                          testing::Values(1, 5, 25, 50, 100, 200, 400)));

TEST_F(ImpairedNodeTest, AwaitedNodeSurvivesSinglePausesWithinItsLease) {
  for (const Duration pause : {500ms, 1000ms, 1700ms, 1700ms}) {
    const InodeId directory = create_directory(0, root, std::to_string(list(0, root).size()));
    get_process(0).pause();
    const PendingCall call = start_create(1, directory, "message");
    EXPECT_FALSE(wait_for_call(call, pause));
    get_process(0).resume();
    ASSERT_TRUE(wait_for_call(call));
    simulator.run_for(400ms);
  }
}

TEST_F(ImpairedNodeTest, NoNodeIsFencedIfAllAreEquallySlow) {
  constexpr int kDepth = 12;
  create_path(kDepth);
  for (uint32_t node = 0; node < 3; ++node) {
    simulator.get_network().set_queue_delay(HostId{Role::kNode, node}.get_name(), 300ms);
  }
  EXPECT_TRUE(wait_for_call(start_call(1, resolve_path(1, kDepth))));
}

TEST_F(ImpairedNodeTest, SlowNodeIsNotFencedForOneHandoff) {
  const InodeId file = create_file(0, root, "file", "content");
  simulator.get_network().set_queue_delay("node0", 150ms);
  simulator.run_for(3s);
  ASSERT_TRUE(write(0, file, 0, "changed"));
  EXPECT_EQ(read(1, file), "changed");
  simulator.run_for(3s);
}

// It could not connect again within its timeouts.
TEST_F(ImpairedNodeTest, NodeWithARoundTripOf400MillisecondsIsNotFencedForAWalk) {
  constexpr int kDepth = 12;
  create_path(kDepth);
  simulator.get_network().set_queue_delay("node0", 200ms);
  const PendingCall call = start_call(1, resolve_path(1, kDepth));
  ASSERT_TRUE(wait_for_call(call));
  EXPECT_LE(call->duration / 1ms, kMaxStall / 1ms);
  EXPECT_TRUE(wait_for_call(start_create(0, root, "message"), 20s));
}

TEST_F(ImpairedNodeTest, SlowNodeThatNobodyAwaitsIsNotFenced) {
  simulator.get_network().set_queue_delay("node0", 400ms);
  simulator.run_for(30s);
}

// The link has 200 kbit/s. Its queue stays short enough for the heartbeats to renew the lease.
TEST_F(ImpairedNodeTest, NodeWithVeryLowBandwidthStallsOthersNoLongerThanADeadOne) {
  constexpr int kDepth = 96;
  expect_faults();
  create_path(kDepth);
  simulator.get_network().set_byte_time("node0", 40us);
  const PendingCall call = start_call(1, resolve_path(1, kDepth));
  ASSERT_TRUE(wait_for_call(call));
  EXPECT_KNOWN_BUG(481, call->duration <= kMaxStall) << call->duration / 1ms << " ms";
}

TEST_F(ImpairedNodeTest, NodeWithAVeryLongRoundTripStallsOthersNoLongerThanADeadOne) {
  constexpr int kDepth = 12;
  expect_faults();
  create_path(kDepth);
  simulator.get_network().set_queue_delay("node0", 450ms);
  const PendingCall call = start_call(1, resolve_path(1, kDepth));
  ASSERT_TRUE(wait_for_call(call));
  EXPECT_LE(call->duration / 1ms, kMaxStall / 1ms);
}

TEST_F(ImpairedNodeTest, ListingNodeKeepsItsLeaseAt2Megabits) {
  constexpr size_t kNameCount = 12'000;
  const InodeId directory = create_directory(1, root, "directory");
  const InodeId file = create_file(1, root, "file");
  for (size_t index = 0; index < kNameCount; ++index) {
    ASSERT_TRUE(link(1, file, directory, std::string(200, 'x') + std::to_string(index)));
  }
  simulator.get_network().set_byte_time("node0", 4us);
  EXPECT_EQ(list(0, directory).size(), kNameCount + 2);  // With "." and ".."
}

TEST_F(ImpairedNodeTest, CallsReturnWhileNoLockServerReachesAllNodes) {
  expect_faults();
  simulator.get_network().partition("node0", HostId{Role::kLockServer, 0}.get_name());
  simulator.get_network().partition("node1", HostId{Role::kLockServer, 1}.get_name());
  const PendingCall first = start_call(0, create_directories(0));
  const PendingCall second = start_call(1, create_directories(1));
  const bool have_returned = wait_for_call(first, 1min) && wait_for_call(second, 1min);
  simulator.get_network().heal_all();
  ASSERT_TRUE(wait_for_call(first));
  ASSERT_TRUE(wait_for_call(second));
  EXPECT_KNOWN_BUG(747, have_returned);
}

// Without the restart, the nodes continue with one lock server.
TEST_F(ImpairedNodeTest, CallsReturnAfterABlockServerRestartWithoutAMajority) {
  expect_faults();
  simulator.run_for(10s);
  cluster.kill_process({Role::kLockServer, 1});
  create_file(0, root, "before");
  cluster.kill_process(kBlockServerHost);
  cluster.start_process(kBlockServerHost);
  const PendingCall call = start_create(0, root, "after");
  const bool has_returned = wait_for_call(call, 1min);
  cluster.start_all_processes();
  ASSERT_TRUE(wait_for_call(call));
  EXPECT_KNOWN_BUG(747, has_returned);
}

}  // namespace
}  // namespace tandemfs
