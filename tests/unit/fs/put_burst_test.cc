// Nodes that have just joined, and so have no reserved pages, fill a new directory in batches.

#include <fmt/format.h>

#include "stall_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 8;

// The parameter is the number of concurrent puts on each node.
class PutBurstTest : public SimulatedStallTest, public testing::WithParamInterface<size_t> {
 protected:
  PutBurstTest()
      : SimulatedStallTest({.node_count = kNodeCount,
                            .disk_bytes = 64 * kGibibyte,
                            .format = {},
                            .flush_latency = 1ms}) {}

  Task<Status> put_name(uint32_t node, InodeId directory, size_t index) {
    const std::string name = fmt::format("1700000000.M{}.host{}", index, node);
    const PutRequest request{.directory = directory, .name = name, .mode = 0644};
    CO_TRY(co_await get_node(node).put(caller, request, {}));
    co_return Status();
  }
};

TEST_P(PutBurstTest, NoPutWaitsForASecond) {
  const InodeId directory = create_directory(0, root, "directory");
  std::vector<PendingCall> calls;
  for (size_t index = 0; index < kNodeCount * GetParam(); ++index) {
    const uint32_t node = index % kNodeCount;
    calls.push_back(start_call(node, put_name(node, directory, index)));
  }
  Duration longest_duration{};
  for (const PendingCall& call : calls) {
    ASSERT_TRUE(wait_for_call(call));
    longest_duration = std::max(longest_duration, call->duration);
  }
  EXPECT_LT(longest_duration / 1ms, 1000);
}

INSTANTIATE_TEST_SUITE_P(PutCounts, PutBurstTest, testing::Values(64, 128, 250, 500, 1000));

}  // namespace
}  // namespace tandemfs
