// Lock requests that must not wait for ever.

#include "known_bugs/fault_fixture.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

using LockProgressTest = FaultFixture;

// serial_tests.cmake lists this test.
TEST_F(LockProgressTest, BrokenLinkToOneLockServerDoesNotBlockANode) {
  start_cluster({.node_count = 1});
  std::vector<Endpoint> endpoints = read_cluster_config().lock_servers;
  Endpoint& endpoint = endpoints[(query_coordinator() + 1) % endpoints.size()];
  {
    const TcpProxy proxy({endpoint.host, 0}, endpoint);
    endpoint = proxy.get_endpoint();
    start_node(1, {format_lock_servers_flag(endpoints)});
    ASSERT_TRUE(wait_for_mount(1));
    write_file(get_mount(1) / "before", "data");
  }
  // Enough inodes to need a shard of each server.
  const BackgroundCall call = start_call([this] {
    for (int index = 0; index < 500; ++index) {
      fs::create_directory(get_mount(1) / std::to_string(index));
    }
    return 0;
  });
  EXPECT_EQ(wait_for_result(call, 6s), 0);
}

TEST_F(LockProgressTest, CycleOverThreeFilesAndTwoNodesGivesEdeadlk) {
  constexpr size_t kOwnerCount = 3;
  start_cluster({.node_count = 2});
  std::vector<BackgroundCall> calls(kOwnerCount);
  for (size_t owner = 0; owner < kOwnerCount; ++owner) {
    // Each call has its own descriptor table, and so is a lock owner of its own.
    calls[owner] = start_call([=, this] {
      const std::string first_name = std::to_string(owner);
      const std::string second_name = std::to_string((owner + 1) % kOwnerCount);
      const FileDescriptor first = open_file(get_mount(owner % 2) / first_name, O_RDWR | O_CREAT);
      const FileDescriptor second = open_file(get_mount(owner % 2) / second_name, O_RDWR | O_CREAT);
      EXPECT_EQ(lockf(first.get(), F_LOCK, 0), 0);
      write_file(get_directory() / first_name, "");
      EXPECT_TRUE(wait_until([&] { return fs::exists(get_directory() / second_name); }));
      return get_errno(lockf(second.get(), F_LOCK, 0));
    });
  }
  for (size_t owner = 0; owner < kOwnerCount; ++owner) {
    ASSERT_TRUE(wait_until([&] { return fs::exists(get_directory() / std::to_string(owner)); }));
  }
  std::vector<int> results(kOwnerCount);
  std::ranges::transform(calls, results.begin(),
                         [](const BackgroundCall& call) { return wait_for_result(call, 3s); });
  EXPECT_THAT(results, testing::UnorderedElementsAre(0, 0, EDEADLK));
}

}  // namespace
}  // namespace tandemfs
