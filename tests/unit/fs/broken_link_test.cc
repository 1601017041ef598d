// One node cannot reach one lock server, and all other links work.

#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kLockServerCount = 3;

// The parameter is the server's id relative to the coordinator's.
class BrokenLinkTest : public FileSystemTest, public testing::WithParamInterface<uint32_t> {
 protected:
  BrokenLinkTest() : FileSystemTest({.node_count = 3, .lock_server_count = kLockServerCount}) {}
};

TEST_P(BrokenLinkTest, NodeContinuesAndTheViewSettles) {
  expect_faults();
  const HostId server{Role::kLockServer,
                      (cluster.get_coordinator() + GetParam()) % kLockServerCount};
  simulator.get_network().partition("node0", server.get_name());
  // Enough inodes to need a shard of each server.
  const auto create_directories = [&](const std::string& prefix) {
    for (int index = 0; index < 500; ++index) {
      create_directory(0, root, prefix + std::to_string(index));
    }
  };
  const Duration start_time = simulator.get_elapsed_time();
  create_directories("first");
  EXPECT_LT((simulator.get_elapsed_time() - start_time) / 1ms, 6000);
  simulator.run_for(20s);
  const uint64_t view_count = get_counter("membership.views");
  create_directories("second");
  simulator.run_for(20s);
  EXPECT_EQ(get_counter("membership.views"), view_count);

  // The next view adds the server again.
  simulator.get_network().heal_all();
  simulator.run_for(5s);
  EXPECT_EQ(get_counter("membership.views"), view_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Servers, BrokenLinkTest, testing::Range(0U, kLockServerCount));

}  // namespace
}  // namespace tandemfs
