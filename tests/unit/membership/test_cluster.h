#pragma once

#include <deque>

#include "block/fence_store.h"
#include "checked_disk.h"
#include "membership/membership_client.h"
#include "membership/membership_server.h"

namespace tandemfs {

struct TestNode {
  uint32_t id = 0;
  SimulatedProcess* process = nullptr;
  MembershipClient* client = nullptr;  // Valid while the process is alive.
  std::optional<Registration> admission;
  std::optional<Error> join_error;
  std::optional<NodeIdentity> identity;  // It outlives the process, as in a supervisor.
  uint32_t admission_count = 0;
  uint32_t running_replay_count = 0;
  uint32_t remaining_replay_failures = 0;
  int restoration_error_code = 0;  // Unless 0, each verification of its journal fails with it.
  bool should_leave = false;
  bool has_left = false;
  // Whether the node was ever seen admitted and without a lease.
  bool has_lost_lease = false;

  bool has_lease() const;
  bool trusts_lease() const;
  const View& get_view() const { return client->get_view_tracker().get_view(); }
};

struct TestServer {
  uint32_t id = 0;
  SimulatedProcess* process = nullptr;
  MembershipServer* membership = nullptr;  // Valid while the process is alive.
  std::optional<Error> failure;
};

// A simulated cluster of the real block server and membership code. A node rewrites its
// JournalMarker for as long as the array lets it, with or without a lease, and joins again when
// its admission ends. Time advances only through run_until and run_for, which check after every
// event that no node has a lease on an admission that has ended. The destructor fails the test
// if there was a violation.
class TestCluster {
 public:
  static constexpr const char* kArrayHost = "array";

  explicit TestCluster(uint32_t server_count, uint64_t seed = 1,
                       Duration lease = ClusterConfig().lease);
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  ~TestCluster();

  static std::string get_node_host(uint32_t node_id) { return "node" + std::to_string(node_id); }
  static std::string get_server_host(uint32_t id) { return "server" + std::to_string(id); }

  // Each creates a new process, with a random clock drift of up to 5%.
  void start_array(const std::string& host = kArrayHost);
  TestServer& start_server(uint32_t server_id, const std::string& host = {});
  TestNode& start_node(uint32_t node_id, const std::string& host = {});
  // Starts a process that inherits the identity of the latest one, which must be dead.
  TestNode& replace_node(uint32_t node_id);
  // Starts the array, all servers and nodes 0 to node_count - 1, and waits until is_stable.
  [[nodiscard]] bool start_all(uint32_t node_count);

  // Return the latest process with that id on its default host.
  TestNode& get_node(uint32_t node_id) { return *latest_nodes_.at(node_id); }
  TestServer& get_server(uint32_t server_id) { return *latest_servers_.at(server_id); }
  SimulatedProcess& get_array() { return *array_; }

  // Whether every live node has a lease and the latest view, and the view has every live server.
  bool is_stable() const;
  bool has_node_state(uint32_t node_id, NodeState state) const {
    return disk.get_view().nodes[node_id].state == state;
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  [[nodiscard]] bool run_until_stable(Duration timeout);
  void run_for(Duration duration);

  Simulator simulator;
  SimulatedNetwork& network = simulator.get_network();
  CheckedDisk disk{simulator};
  std::map<std::string, MemoryMarkStore> mark_stores;  // By host.
  // These apply to processes that start later.
  ClusterConfig config;
  uint64_t cluster_key = 0;
  // Of one node's journal.
  Duration replay_duration = config.lease / 5;
  SimulatedProcess* clock_source = nullptr;  // See ProcessOptions.
  // Permits a lease after the end of its admission, unless the node trusts it.
  bool may_stop_clocks = false;
  bool expects_violation = false;

 private:
  SimulatedProcess& create_process(const std::string& host);
  Task<> run_array(SimulatedProcess& process);
  Task<> run_node(TestNode& node, ClusterConfig node_config);
  Task<> run_admission(TestNode& node, Duration lease);
  Task<Status> replay_markers(TestNode& node, BlockDevice& device, std::optional<uint32_t> slot);
  void check_leases();

  MemoryFenceStore fence_store_;
  SimulatedProcess* array_ = nullptr;
  std::deque<TestNode> nodes_;
  std::deque<TestServer> servers_;
  std::map<uint32_t, TestNode*> latest_nodes_;
  std::map<uint32_t, TestServer*> latest_servers_;
};

}  // namespace tandemfs
