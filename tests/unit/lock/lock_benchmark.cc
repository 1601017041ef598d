// Measures one lock-server thread over loopback TLS, and a cached acquire.
//
//   lock_benchmark NODE_COUNT WORKERS_PER_NODE
//
// Each worker takes a random lock in kExclusive, replaces its 4 KiB value and returns it, as a
// delivery into a hot directory does. Nodes share kClientThreadCount threads.

#include <fmt/format.h>

#include <ctime>
#include <thread>

#include "net/event_loop.h"
#include "test_cluster.h"

namespace tandemfs {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint32_t kClientThreadCount = 4;
constexpr uint64_t kResourceCount = 16384;
constexpr std::chrono::seconds kWarmupDuration(1);
constexpr std::chrono::seconds kMeasuredDuration(3);
constexpr int kCachedAcquireCount = 10'000'000;

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return Seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)).count();
}

View create_view(uint32_t node_count) {
  View view{.boot_id = 1, .epoch = 1, .lock_server_instances = {1}};
  view.shards.fill({0, 1});
  std::fill_n(view.nodes.begin(), node_count, NodeEntry{NodeState::kActive, 1});
  return view;
}

struct BenchmarkNode {
  BenchmarkNode(Network& network, const ClusterConfig& config, const View& view, uint32_t slot) {
    views.offer_view(view);
    client = LockClient::create(network, config, views, {1, slot, 1}, owner, {});
  }
  ~BenchmarkNode() { client->close(); }

  VersionMap disk;
  TestOwner owner{disk};
  ViewTracker views;
  std::unique_ptr<LockClient> client;
  TaskScope workers;
};

Task<> hand_off_locks(LockClient& client) {
  const SharedBytes value = encode_version(1);
  while (true) {
    const LockGuard guard =
        co_await client.acquire(generate_random() % kResourceCount, LockMode::kExclusive);
    guard.get_cache().value = value;
    guard.return_when_idle();
  }
}

Task<> run_nodes(Network& network, ClusterConfig config, View view, uint32_t first_slot,
                 uint32_t worker_count) {
  std::vector<std::unique_ptr<BenchmarkNode>> nodes;
  for (uint32_t slot = first_slot;
       slot < kMaxNodeCount && view.nodes[slot].state == NodeState::kActive;
       slot += kClientThreadCount) {
    auto& node = *nodes.emplace_back(std::make_unique<BenchmarkNode>(network, config, view, slot));
    for (uint32_t index = 0; index < worker_count; ++index) {
      node.workers.spawn(hand_off_locks(*node.client));
    }
  }
  co_await sleep_for(2 * kWarmupDuration + kMeasuredDuration);
}

Task<> measure_server(Listener& listener, Duration lease) {
  ViewTracker views;
  LockService service(views, 0, 1, lease, {});
  TaskScope scope;
  scope.spawn(serve_lock_connections(listener, service));
  co_await sleep_for(kWarmupDuration);
  const LockCounts before = service.get_status().counts;
  const Instant start_time = get_time();
  const double start_cpu_seconds = get_thread_cpu_seconds();
  co_await sleep_for(kMeasuredDuration);
  const double cpu_seconds = get_thread_cpu_seconds() - start_cpu_seconds;
  const double seconds = Seconds(get_time() - start_time).count();
  const LockCounts after = service.get_status().counts;
  const auto grant_count = static_cast<double>(after.grant_count - before.grant_count);
  const double message_count =
      grant_count + static_cast<double>(after.received_message_count + after.revocation_count -
                                        before.received_message_count - before.revocation_count);
  fmt::print("{:.0f} grants/s, {:.0f} messages/s, server CPU {:.0f}%, {:.2f} us a message\n",
             grant_count / seconds, message_count / seconds, 100 * cpu_seconds / seconds,
             1e6 * cpu_seconds / message_count);
}

Task<> measure_cached_acquire(EventLoop& loop, Listener& listener, const ClusterConfig& config) {
  ViewTracker views;
  LockService service(views, 0, 1, config.lease, {});
  TaskScope scope;
  scope.spawn(serve_lock_connections(listener, service));
  const BenchmarkNode node(loop, config, create_view(1), 0);
  constexpr uint64_t kCachedLockCount = 1024;
  for (ResourceId resource = 0; resource < kCachedLockCount; ++resource) {
    co_await node.client->acquire(resource, LockMode::kShared);
  }
  const double start_seconds = get_thread_cpu_seconds();
  for (int index = 0; index < kCachedAcquireCount; ++index) {
    co_await node.client->acquire(index % kCachedLockCount, LockMode::kShared);
  }
  const double middle_seconds = get_thread_cpu_seconds();
  for (int index = 0; index < kCachedAcquireCount; ++index) {
    CHECK(node.client->try_acquire(index % kCachedLockCount, LockMode::kShared));
  }
  fmt::print("cached acquire and release {:.0f} ns, try_acquire and release {:.0f} ns\n",
             1e9 * (middle_seconds - start_seconds) / kCachedAcquireCount,
             1e9 * (get_thread_cpu_seconds() - middle_seconds) / kCachedAcquireCount);
}

void run_benchmark(uint32_t node_count, uint32_t worker_count) {
  const ClusterKey key = generate_cluster_key();
  EventLoop server_loop(key);
  const Scheduler::Activation activation(server_loop);
  const auto listener = server_loop.listen({"127.0.0.1", 0}).value();
  const ClusterConfig config{.lock_servers = {listener->get_endpoint()}};
  server_loop.run(measure_cached_acquire(server_loop, *listener, config));
  std::array<std::jthread, kClientThreadCount> threads;
  for (uint32_t index = 0; index < kClientThreadCount; ++index) {
    threads[index] = std::jthread([&, index] {
      EventLoop loop(key);
      loop.run(run_nodes(loop, config, create_view(node_count), index, worker_count));
    });
  }
  server_loop.run(measure_server(*listener, config.lease));
}

}  // namespace
}  // namespace tandemfs

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  const auto parse_count = [&](int index) {
    return argument_count == 3 ? std::strtoul(arguments[index], nullptr, 10) : 0;
  };
  if (parse_count(1) == 0 || parse_count(1) > tandemfs::kMaxNodeCount || parse_count(2) == 0) {
    fmt::print(stderr, "usage: lock_benchmark NODE_COUNT WORKERS_PER_NODE\n");
    return 2;
  }
  tandemfs::run_benchmark(parse_count(1), parse_count(2));
}
