// A second fence, just after a rejoin has applied the lost changes again.

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// The renewal of a write window must be durable before anything reports it. A redo that
// builds on one has been acknowledged already, so it cannot wait instead of being logged again.
// The parameter is the number of redos before the second fence.
class RepeatedRedoTest : public FaultInjectionTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint32_t kNodeCount = 4;

  RepeatedRedoTest()
      : FaultInjectionTest({.node_count = kNodeCount,
                            .disk_bytes = 4 * kGibibyte,
                            .format = {},
                            .flush_latency = 10ms}) {}

  // Ends just after the nodes have opened a window.
  void SetUp() override {
    FaultInjectionTest::SetUp();
    directory = create_directory(0, root, "directory");
    const uint64_t window_count = get_counter("fs.write_windows_opened");
    uint32_t running_count = kNodeCount;
    uint64_t name_count = 0;
    const auto create_entries = [&](uint32_t node) -> Task<> {
      while (get_counter("fs.write_windows_opened") == window_count) {
        const std::string name = std::to_string(++name_count);
        EXPECT_TRUE(co_await get_node(node).create(caller, directory, name, {.mode = S_IFREG}));
        EXPECT_TRUE(co_await get_node(node).sync(directory));
      }
      --running_count;
    };
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.spawn_client(node, create_entries(node));
    }
    ASSERT_TRUE(simulator.run_until([&] { return running_count == 0; }));
  }

  // Loses the open journal record of node 0 as soon as it has repeated `operation_count` changes.
  void fence_again_after_redo(uint64_t operation_count) {
    const uint64_t redo_count = get_counter("fs.operations_redone") + operation_count;
    ASSERT_TRUE(
        simulator.run_until([&] { return get_counter("fs.operations_redone") >= redo_count; }));
    simulator.get_network().reset_connections("node0", "block");
  }

  InodeId directory;
};

TEST_P(RepeatedRedoTest, CreationThatFollowsARenewalSurvives) {
  constexpr size_t kFileCount = 8;
  simulator.run_for(600ms);
  expect_faults();
  simulator.get_network().partition("node0", "block");
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(create(0, directory, "new-" + std::to_string(index)));
  }
  simulator.run_for(150ms);
  // Readers make node 0 share the root, so that its first redo starts a renewal in the background.
  bool is_polling = true;
  const auto poll_name = [&](uint32_t node) -> Task<> {
    while (is_polling) {
      EXPECT_EQ(get_error(co_await get_node(node).lookup(caller, directory, "absent")), ENOENT);
      co_await sleep_for(20us);
    }
  };
  for (uint32_t node = 1; node < kNodeCount; ++node) {
    cluster.spawn_client(node, poll_name(node));
  }
  const uint64_t renewal_count = get_counter("fs.write_window_renewals");
  simulator.get_network().reset_connections("node0", "block");
  end_isolation();
  fence_again_after_redo(GetParam());
  is_polling = false;
  simulator.run_for(1s);
  EXPECT_GT(get_counter("fs.write_window_renewals"), renewal_count);
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_TRUE(lookup(0, directory, "new-" + std::to_string(index))) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(RedoCounts, RepeatedRedoTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace tandemfs
