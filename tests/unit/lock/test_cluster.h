#pragma once

// Lock servers and lock clients in the simulator. The test publishes the views itself, and the
// data under each lock is one version number.

#include <set>

#include "counters.h"
#include "lock/lock_client.h"
#include "lock/lock_service.h"
#include "simulator/simulator.h"

namespace tandemfs {

using VersionMap = std::map<ResourceId, uint64_t>;

SharedBytes encode_version(uint64_t version);
// Passes every connection of `listener` to `service`.
Task<> serve_lock_connections(Listener& listener, LockService& service);

// Journals writes, and copies them to the disk in write_back or in a replay.
class TestOwner final : public LockOwner {
 public:
  explicit TestOwner(VersionMap& disk) : disk_(disk) {}

  bool is_dirty(ResourceId resource) override { return journal.contains(resource); }
  Task<> write_back(ResourceId resource) override;
  bool is_referenced(ResourceId resource) override { return references.contains(resource); }
  Task<bool> handle_broadcast(ResourceId /*resource*/, uint64_t argument) override {
    co_await sleep_for(broadcast_latency);
    broadcast_arguments.push_back(argument);
    co_return is_subscriber;
  }
  void request_dereference(ResourceId resource) override {
    dereference_requests.push_back(resource);
  }

  // A valid value is a result of encode_version.
  std::optional<uint64_t> validate_value(ResourceId resource, ByteSpan value) override;
  Task<> wait_until_durable(uint64_t /*sequence*/) override {
    co_await sleep_for(write_back_latency);
  }

  // Reads from the value block if there is one, and fills it from the disk otherwise.
  uint64_t read_version(ResourceId resource, const LockGuard& guard);
  void write_version(ResourceId resource, const LockGuard& guard, uint64_t version);
  void replay_journal();

  VersionMap journal;
  std::set<ResourceId> references;
  std::vector<ResourceId> dereference_requests;
  std::vector<uint64_t> broadcast_arguments;
  Duration broadcast_latency = Duration::zero();
  bool is_subscriber = false;
  std::set<ResourceId> active_write_backs;
  Duration write_back_latency = std::chrono::milliseconds(1);
  uint64_t disk_read_count = 0;

 private:
  VersionMap& disk_;
};

struct TestServer {
  SimulatedProcess& process;
  ViewTracker views;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<LockService> service;
};

struct TestNode {
  SimulatedProcess& process;
  TestOwner owner;
  ViewTracker views;
  std::unique_ptr<LockClient> client;
};

// A call of acquire whose progress the test observes. Destruction cancels it or releases the guard.
class Acquisition {
 public:
  Acquisition(TestNode& node, ResourceId resource, LockMode mode);
  Acquisition(const Acquisition&) = delete;
  Acquisition& operator=(const Acquisition&) = delete;
  ~Acquisition() { release(); }

  bool is_granted() const { return static_cast<bool>(guard); }
  void release();

  LockGuard guard;

 private:
  Task<> acquire(ResourceId resource, LockMode mode);

  TestNode& node_;
  TaskScope scope_;
};

struct TestClusterOptions {
  uint64_t seed = 1;
  uint32_t server_count = 1;
  uint32_t node_count = 3;
  Duration lease = ClusterConfig().lease;
  LockServerOptions server;
  LockClient::Options client;
};

// The methods that start and stop processes edit `view`, and none publishes it.
class TestCluster {
 public:
  explicit TestCluster(const TestClusterOptions& options = {});
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  ~TestCluster();

  static std::string get_server_host(uint32_t id) { return "server" + std::to_string(id); }
  static std::string get_node_host(uint32_t slot) { return "node" + std::to_string(slot); }

  // Assigns the shards to the live servers, and returns the view with its next epoch.
  View create_next_view();
  // Offers the next view to every process at once.
  void publish_view();
  // Offers the next view to each process after its own random delay.
  void publish_view_with_delay(Duration max_delay);

  void start_server(uint32_t id);
  void kill_server(uint32_t id, KillMode mode = KillMode::kProcess);
  // Admits the node in a view that only the node has received so far.
  TestNode& admit_node(uint32_t slot);
  void kill_node(uint32_t slot, KillMode mode = KillMode::kProcess);
  void recover_node(uint32_t slot);

  // Runs until the messages in flight and their consequences have arrived.
  void run_until_quiescent() { simulator.run_for(std::chrono::milliseconds(50)); }
  // Acquires and releases, so that the lock is cached. Returns the version that it read.
  uint64_t read_version(uint32_t slot, ResourceId resource, LockMode mode = LockMode::kShared);
  void write_version(uint32_t slot, ResourceId resource, uint64_t version);
  LockMode get_mode(uint32_t slot, ResourceId resource) const {
    return nodes[slot]->client->get_cached_mode(resource);
  }
  LockCounts get_counts(uint32_t id = 0) const { return servers[id]->service->get_status().counts; }

  Simulator simulator;
  ClusterConfig config;
  View view;
  VersionMap disk;
  std::vector<std::shared_ptr<TestServer>> servers;
  std::vector<std::shared_ptr<TestNode>> nodes;

 private:
  TestClusterOptions options_;
  View published_view_;
};

}  // namespace tandemfs
