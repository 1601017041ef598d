// Lock requests that must not wait for ever, and the documented limits of that.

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

TEST_F(LockProgressTest, CallsWaitWhileNoLockServerReachesAllNodesAndLoseNothing) {
  constexpr size_t kDirectoryCount = 100;  // Enough inodes to need a shard of each server.
  start_cluster({.node_count = 1, .lock_server_count = 2});
  const std::vector<Endpoint> servers = read_cluster_config().lock_servers;
  std::list<TcpProxy> proxies;
  std::vector<Endpoint> proxy_endpoints;
  for (const size_t index : {0, 1}) {
    std::vector<Endpoint> endpoints = servers;
    endpoints[index] =
        proxies.emplace_back(Endpoint{servers[index].host, 0}, servers[index]).get_endpoint();
    proxy_endpoints.push_back(endpoints[index]);
    start_node(1 + index, {format_lock_servers_flag(endpoints)});
    ASSERT_TRUE(wait_for_mount(1 + index));
  }
  proxies.clear();
  const BackgroundCall call = start_call([this] {
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      if (mkdir((get_mount(1 + index % 2) / std::to_string(index)).c_str(), 0700) != 0) {
        return errno;
      }
    }
    return 0;
  });
  EXPECT_THAT(wait_for_result(call), testing::AnyOf(0, kStillBlocked));
  for (const size_t index : {0, 1}) {
    proxies.emplace_back(proxy_endpoints[index], servers[index]);
  }
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_THAT(list_names(get_mount(0)), testing::SizeIs(kDirectoryCount));
}

// The kernel gives a process another owner id on each mount, so the cycle is invisible.
TEST_F(LockProgressTest, CycleThroughTwoMountsOfEachProcessWaitsUntilASignal) {
  constexpr const char* kScript = R"(
import fcntl, os, signal, sys, time
first_path, second_path, own_marker, other_marker = sys.argv[1:]
first, second = open(first_path, "a"), open(second_path, "a")
fcntl.lockf(first, fcntl.LOCK_EX)
signal.signal(signal.SIGUSR1, lambda *_: sys.exit(3))
os.mkdir(own_marker)
while not os.path.exists(other_marker):
    time.sleep(0.01)
fcntl.lockf(second, fcntl.LOCK_EX)
os.mkdir(own_marker + "-has-both"))";
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const auto make_command = [&](const char* first_name, const char* second_name) {
    return CommandLine{"python3",
                       "-c",
                       kScript,
                       get_mount(0) / first_name,
                       get_mount(1) / second_name,
                       get_directory() / first_name,
                       get_directory() / second_name};
  };
  Subprocess first(make_command("a", "b"));
  Subprocess second(make_command("b", "a"));
  const auto has_marker = [&](const char* name) { return fs::exists(get_directory() / name); };
  ASSERT_TRUE(wait_until([&] { return has_marker("a") && has_marker("b"); }));
  EXPECT_FALSE(
      wait_until([&] { return has_marker("a-has-both") || has_marker("b-has-both"); }, 2s));
  first.send_signal(SIGUSR1);
  EXPECT_EQ(first.wait_for_exit(60s).exit_code, 3);
  EXPECT_EQ(second.wait_for_exit(60s).exit_code, 0);
}

}  // namespace
}  // namespace tandemfs
