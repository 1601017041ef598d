// The buffers that the block server needs for the requests of many nodes.

#include "known_bugs/known_bug.h"
#include "protocol_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// All that docs/deployment.md grants the server.
constexpr uint64_t kServerMemoryBytes = 2 * kGibibyte;

using ServerMemoryTest = ProtocolFixture;

// A read counts like a write, and the simulated disk allocates nothing until it ends.
TEST_F(ServerMemoryTest, RequestsInProgressOfAllConnectionsFitIntoItsMemory) {
  constexpr size_t kNodeCount = 64;
  constexpr uint64_t kReadCount = 64;
  std::vector<std::unique_ptr<BlockClient>> clients(kNodeCount);
  std::ranges::generate(clients, [&] { return connect_reader(); });
  set_disk_latency(1h);
  for (const auto& client : clients) {
    for (uint64_t index = 0; index < kReadCount; ++index) {
      start(client->read(index * kMebibyte, kMebibyte));
    }
  }
  simulator.run_for(100ms);
  const uint64_t accepted_bytes = disk.get_statistics().read_bytes;
  node.kill();
  ASSERT_GE(accepted_bytes, kMebibyte);
  EXPECT_KNOWN_BUG(634, accepted_bytes <= kServerMemoryBytes)
      << accepted_bytes / kMebibyte << " MiB";
}

}  // namespace
}  // namespace tandemfs
