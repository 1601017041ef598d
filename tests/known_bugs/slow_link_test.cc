// A node whose link is slow, but fast enough for its heartbeats.

#include "known_bugs/fault_fixture.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

using SlowLinkTest = FaultFixture;

TEST_F(SlowLinkTest, StallsOthersNoLongerThanADeadNode) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Endpoint server = read_cluster_config().lock_servers.front();
  TcpProxy proxy({server.host, 0}, server);
  start_node(1, {format_lock_servers_flag({proxy.get_endpoint()})});
  ASSERT_TRUE(wait_for_mount(1));
  const Path directory = "a/b/c/d/e/f/g/h/i/j/k/l";
  std::filesystem::create_directories(get_mount(1) / directory);
  proxy.set_delay(100ms);
  const auto start_time = std::chrono::steady_clock::now();
  ASSERT_EQ(wait_for_result(start_write(get_mount(0) / directory / "file"), 60s), 0);
  const auto stall = std::chrono::steady_clock::now() - start_time;
  EXPECT_INTERMITTENT_BUG(36, stall <= 3s) << stall / 1ms << " ms";
}

}  // namespace
}  // namespace tandemfs
