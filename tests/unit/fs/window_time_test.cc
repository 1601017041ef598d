// The times that stat reports within a write window, on nodes whose clocks differ.

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class WindowTimeTest : public FaultInjectionTest {
 protected:
  static constexpr uint32_t kNodeCount = 8;
  static constexpr uint32_t kWriterCount = 4;
  static constexpr uint32_t kFastNode = 6;
  static constexpr uint32_t kSlowNode = 7;

  WindowTimeTest()
      : FaultInjectionTest({.node_count = kNodeCount,
                            .lock_server_count = 3,
                            .disk_bytes = 4 * kGibibyte,
                            .format = {}}) {}

  // Ends just after several nodes have opened a window.
  void SetUp() override {
    FaultInjectionTest::SetUp();
    get_process(kFastNode).shift_wall_clock(100ms);
    get_process(kSlowNode).shift_wall_clock(-100ms);
    directory = create_directory(0, root, "directory");
    const uint64_t window_count = get_counter("fs.write_windows_opened");
    run_on_nodes(kWriterCount, [&](uint32_t node) -> Task<> {
      while (get_counter("fs.write_windows_opened") == window_count) {
        co_await create_entry(node);
      }
    });
    close_count = get_counter("fs.write_windows_closed");
  }

  // Runs `client(node)` on the first `node_count` nodes at once.
  void run_on_nodes(uint32_t node_count, const std::function<Task<>(uint32_t)>& client) {
    uint32_t finished_count = 0;
    const auto run_client = [&](uint32_t node) -> Task<> {
      co_await client(node);
      ++finished_count;
    };
    for (uint32_t node = 0; node < node_count; ++node) {
      cluster.spawn_client(node, run_client(node));
    }
    ASSERT_TRUE(simulator.run_until([&] { return finished_count == node_count; }));
  }

  Task<> create_entry(uint32_t node) {
    const std::string name = std::to_string(next_name_++);
    EXPECT_TRUE(co_await get_node(node).create(caller, directory, name, {.mode = S_IFREG | 0644}));
    EXPECT_TRUE(co_await get_node(node).sync(directory));
  }

  // Expects a later time than that of every stat that has returned.
  Task<> expect_later_time(uint32_t node) {
    const int64_t earlier_time_ns = latest_time_ns;
    const Result<Attributes> attributes = co_await get_node(node).get_attributes(directory);
    EXPECT_GT(attributes.value().modification_time_ns, earlier_time_ns) << "node " << node;
    latest_time_ns = std::max(latest_time_ns, attributes->modification_time_ns);
  }

  void alternate_changes_and_stats() {
    for (const uint32_t node : {kFastNode, kSlowNode, kFastNode, 1U, kSlowNode}) {
      run(0, create_entry(0));
      run(node, expect_later_time(node));
    }
  }

  InodeId directory;
  uint64_t close_count = 0;
  int64_t latest_time_ns = 0;

 private:
  uint64_t next_name_ = 0;
};

TEST_F(WindowTimeTest, SlowClockReportsNoEarlierTime) {
  alternate_changes_and_stats();
  EXPECT_EQ(get_counter("fs.write_windows_closed"), close_count);
}

// Lookups queue for the root, and the one writer takes them for other writers.
TEST_F(WindowTimeTest, SlowClockReportsNoEarlierTimeAfterOneWriterExtendsAnEndedWindow) {
  simulator.run_for(2s);
  for (uint32_t node = 0; node < kWriterCount; ++node) {
    ASSERT_TRUE(lookup(node, directory, "0"));
  }
  const uint64_t window_count = get_counter("fs.write_windows_opened");
  const auto look_up_entry = [&](uint32_t node) -> Task<> {
    co_await sleep_for(10ms);
    EXPECT_TRUE(co_await get_node(node).lookup(caller, directory, "0"));
  };
  get_process(1).pause();  // It has the root shared.
  cluster.spawn_client(0, create_entry(0));
  for (uint32_t node = kWriterCount; node < kNodeCount; ++node) {
    cluster.spawn_client(node, look_up_entry(node));
  }
  simulator.run_for(50ms);
  get_process(1).resume();
  simulator.run_for(100ms);
  ASSERT_GT(get_counter("fs.write_windows_opened"), window_count);
  alternate_changes_and_stats();
}

TEST_F(WindowTimeTest, TimeFollowsTheClockAfterTheFirstWindow) {
  const uint64_t limit_count = get_counter("fs.window_time_limits_stored");
  for (int step = 0; step < 30; ++step) {
    run(0, create_entry(0));
    simulator.run_for(100ms);
    run(1, expect_later_time(1));
    const Scheduler::Activation activation(get_process(1));
    const Duration lead(latest_time_ns - get_wall_time_ns());
    EXPECT_GT(lead, -10ms);
    EXPECT_LE(lead, step < 10 ? 1s : 0s);
  }
  EXPECT_EQ(get_counter("fs.window_time_limits_stored"), limit_count + 1);
  EXPECT_EQ(get_counter("fs.write_windows_closed"), close_count);
}

TEST_F(WindowTimeTest, ConcurrentStatsShareOneTurnAtTheLock) {
  const uint64_t absorbed_count = get_counter("fs.absorbed_window_times");
  run_on_nodes(kNodeCount, [&](uint32_t node) -> Task<> {
    for (int index = 0; index < 20; ++index) {
      co_await expect_later_time(node);
    }
  });
  EXPECT_GT(get_counter("fs.absorbed_window_times") - absorbed_count, 20 * kNodeCount / 3);
}

// The lock servers lose the last reported time.
TEST_F(WindowTimeTest, SlowClockReportsNoEarlierTimeAfterTheLockServersRestart) {
  for (int step = 0; step < 17; ++step) {
    simulator.run_for(100ms);
    alternate_changes_and_stats();
  }
  run(kFastNode, expect_later_time(kFastNode));
  const uint64_t limit_count = get_counter("fs.window_time_limits_stored");
  expect_faults();
  for (uint32_t index = 0; index < 3; ++index) {
    cluster.kill_process({Role::kLockServer, index}, KillMode::kProcess);
  }
  cluster.start_all_processes();
  run(kSlowNode, expect_later_time(kSlowNode));
  EXPECT_GT(get_counter("fs.window_time_limits_stored"), limit_count);
}

}  // namespace
}  // namespace tandemfs
