// Lock requests that wait for ever.

#include "known_bugs/fault_fixture.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

using BlockedLockTest = FaultFixture;

TEST_F(BlockedLockTest, NodesContinueIfEachReachesAnotherLockServer) {
  start_cluster({.node_count = 1, .lock_server_count = 2});
  std::list<TcpProxy> proxies;
  for (const size_t node : {1, 2}) {
    std::vector<Endpoint> endpoints = read_cluster_config().lock_servers;
    Endpoint& endpoint = endpoints[node - 1];
    endpoint = proxies.emplace_back(Endpoint{endpoint.host, 0}, endpoint).get_endpoint();
    start_node(node, {format_lock_servers_flag(endpoints)});
    ASSERT_TRUE(wait_for_mount(node));
  }
  proxies.clear();
  // Enough inodes to need a shard of each server.
  const BackgroundCall call = start_call([this] {
    for (size_t index = 0; index < 100; ++index) {
      fs::create_directory(get_mount(1 + index % 2) / std::to_string(index));
    }
    return 0;
  });
  EXPECT_INTERMITTENT_BUG(40, wait_for_result(call, 10s) != kStillBlocked);
}

TEST_F(BlockedLockTest, CycleThroughTwoMountsOfEachProcessGivesEdeadlk) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  // Each call has its own descriptor table, and so is a lock owner of its own.
  const auto start_locker = [this](const std::string& first_name, const std::string& second_name) {
    return start_call([=, this] {
      const FileDescriptor first = open_file(get_mount(0) / first_name, O_RDWR | O_CREAT);
      const FileDescriptor second = open_file(get_mount(1) / second_name, O_RDWR | O_CREAT);
      EXPECT_EQ(lockf(first.get(), F_LOCK, 0), 0);
      write_file(get_directory() / first_name, "");
      EXPECT_TRUE(wait_until([&] { return fs::exists(get_directory() / second_name); }));
      return get_errno(lockf(second.get(), F_LOCK, 0));
    });
  };
  const BackgroundCall first = start_locker("a", "b");
  const BackgroundCall second = start_locker("b", "a");
  ASSERT_TRUE(wait_until(
      [&] { return fs::exists(get_directory() / "a") && fs::exists(get_directory() / "b"); }));
  const bool is_detected =
      wait_for_result(first) == EDEADLK || wait_for_result(second, 1s) == EDEADLK;
  EXPECT_KNOWN_BUG(40, is_detected);
}

}  // namespace
}  // namespace tandemfs
