#include "simulation/cluster/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "block/block_server.h"
#include "format/incarnation.h"
#include "membership/view_record.h"
#include "simulation/checker/delta_bases.h"

namespace tandemfs {
namespace {

constexpr uint16_t kPort = 7000;

Task<> wait_for_event(Event& event) { co_await event.wait(); }

}  // namespace

std::string HostId::get_name() const {
  if (role == Role::kBlockServer) {
    return "block";
  }
  return (role == Role::kNode ? "node" : "lock") + std::to_string(index);
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, const ClusterSettings& settings)
    : simulator_(simulator),
      settings_(settings),
      config_{.block_server = {kBlockServerHost.get_name(), kPort}, .lease = settings.lease},
      disk_(simulator, settings.disk_bytes),
      nodes_(settings.node_count) {
  for (uint32_t index = 0; index < settings.lock_server_count; ++index) {
    config_.lock_servers.push_back({HostId{Role::kLockServer, index}.get_name(), kPort});
  }
  fault_log_.lease = settings.lease;
  settings_.format.slot_count = settings.node_count;
  const Result<Superblock> superblock = simulator.run(format_volume(disk_, settings_.format));
  CHECK(superblock.has_value());
  superblock_ = *superblock;
  simulator.get_network().set_latency(settings.network_latency);
  disk_.set_latency(settings.disk_latency);
  disk_.set_write_observer([this](uint64_t offset) {
    if (offset == kViewRecordOffset) {
      observe_view_record();
    } else if (const Status status = check_delta_bases(disk_, superblock_, offset); !status) {
      errors_.push_back(status.error().message);
    }
  });
}

SimulatedCluster::~SimulatedCluster() {
  for (const HostId host : list_hosts()) {
    kill_process(host);
  }
}

std::vector<HostId> SimulatedCluster::list_hosts() const {
  std::vector<HostId> hosts = {kBlockServerHost};
  for (uint32_t index = 0; index < settings_.lock_server_count; ++index) {
    hosts.push_back({Role::kLockServer, index});
  }
  for (uint32_t index = 0; index < settings_.node_count; ++index) {
    hosts.push_back({Role::kNode, index});
  }
  return hosts;
}

SimulatedProcess* SimulatedCluster::find_process(HostId host) const {
  const auto entry = processes_.find(host);
  return entry == processes_.end() ? nullptr : entry->second;
}

void SimulatedCluster::start_process(HostId host) {
  if (processes_.contains(host)) {
    return;
  }
  const int64_t max_drift = settings_.max_clock_drift_ppm;
  const int64_t drift =
      simulator_.get_random().draw_element(std::array<int64_t, 3>{-max_drift, 0, max_drift});
  SimulatedProcess& process = simulator_.create_process(host.get_name(), {drift});
  processes_[host] = &process;
  spdlog::info("starting {}", host.get_name());
  switch (host.role) {
    case Role::kBlockServer:
      return process.spawn(run_block_server(process));
    case Role::kLockServer:
      return process.spawn(run_lock_server_process(process, host.index));
    case Role::kNode:
      return process.spawn(run_node(process, host.index));
  }
}

void SimulatedCluster::start_all_processes() {
  for (const HostId host : list_hosts()) {
    start_process(host);
  }
}

void SimulatedCluster::kill_process(HostId host, KillMode mode) {
  if (end_process(host, mode) && host.role == Role::kNode) {
    fault_log_.failures.push_back({NodeFailure::Type::kKilled, host.index, take_timestamp()});
  }
}

// Returns whether the process existed.
bool SimulatedCluster::end_process(HostId host, KillMode mode) {
  const auto entry = processes_.extract(host);
  if (!entry) {
    return false;
  }
  entry.mapped()->kill(mode);
  if (host.role == Role::kLockServer) {
    stop_requests_.erase(host.index);
  } else if (host.role == Role::kNode) {
    Node& node = nodes_[host.index];
    node.file_system = nullptr;
    node.is_unmounting = false;
  }
  return true;
}

bool SimulatedCluster::are_all_nodes_mounted() const {
  return std::ranges::all_of(
      nodes_, [](const Node& node) { return node.file_system != nullptr && !node.is_unmounting; });
}

bool SimulatedCluster::has_node_processes() const {
  return std::ranges::any_of(processes_,
                             [](const auto& entry) { return entry.first.role == Role::kNode; });
}

void SimulatedCluster::spawn_client(uint32_t node, Task<> task) {
  CHECK(is_mounted(node));
  const Scheduler::Activation activation(*find_process({Role::kNode, node}));
  nodes_[node].clients->spawn(std::move(task));
}

void SimulatedCluster::request_unmount(uint32_t node) {
  nodes_[node].is_unmounting = true;
  nodes_[node].unmount_waiters.notify_all();
}

void SimulatedCluster::request_lock_server_stop(uint32_t index) {
  if (const auto request = stop_requests_.find(index); request != stop_requests_.end()) {
    request->second.set();
  }
}

void SimulatedCluster::kill_stopping_lock_servers() {
  for (uint32_t index = 0; index < settings_.lock_server_count; ++index) {
    if (stop_requests_.contains(index) && stop_requests_.at(index).is_set()) {
      kill_process({Role::kLockServer, index});
    }
  }
}

void SimulatedCluster::restore_volume() {
  disk_.write_immediately(kIncarnationOffset, encode_incarnation(superblock_, ++incarnation_));
}

Task<> SimulatedCluster::run_block_server(SimulatedProcess& process) {
  const auto server =
      BlockServer::create(disk_, fence_store_, {.flush_latency = settings_.flush_latency});
  const auto listener = process.listen(config_.block_server);
  CHECK(server && listener);
  TaskScope connections;
  while (true) {
    std::unique_ptr<Stream> stream = co_await (*listener)->accept();
    for (uint32_t node = 0; node < settings_.node_count; ++node) {
      if (stream->get_peer_name() == HostId{Role::kNode, node}.get_name()) {
        last_connected_node_ = node;
      }
    }
    connections.spawn((*server)->serve_connection(std::move(stream)));
  }
}

Task<> SimulatedCluster::run_lock_server_process(SimulatedProcess& process, uint32_t index) {
  Event& stop_request = stop_requests_[index];
  LockServerOptions options = settings_.lock_server;
  options.mark_store = &mark_stores_[index];
  options.wait_for_stop_request = [&stop_request] { return wait_for_event(stop_request); };
  const Status status = co_await run_lock_server(process, config_, index, options);
  if (status && stop_request.is_set()) {
    co_return schedule_exit(process, {Role::kLockServer, index});
  }
  errors_.push_back(fmt::format("lock server {} exited: {}", index,
                                status ? "no error" : status.error().to_string()));
}

Task<> SimulatedCluster::run_node(SimulatedProcess& process, uint32_t node_id) {
  const auto on_fatal_error = [this, node_id](const Error& error) {
    errors_.push_back(fmt::format("node {} had a fatal error: {}", node_id, error.to_string()));
  };
  ClusterConfig config = config_;
  config.clock_mode = settings_.get_clock_mode(node_id);
  MountOptions options{.cluster = config,
                       .node_id = node_id,
                       .locks = settings_.locks,
                       .journal = settings_.journal,
                       .optimizations = settings_.optimizations,
                       .discard_delay = settings_.discard_delay,
                       .buffers_writes = settings_.buffers_writes,
                       .is_inode_open = settings_.is_inode_open,
                       .on_fatal_error = on_fatal_error};
  if (adjust_mount_options) {
    adjust_mount_options(options);
  }
  const auto file_system = co_await FileSystem::mount(process, std::move(options));
  if (!file_system) {
    errors_.push_back(
        fmt::format("mount of node {} failed: {}", node_id, file_system.error().to_string()));
    co_return;
  }
  Node& node = nodes_[node_id];
  TaskScope clients;
  node.file_system = file_system->get();
  node.clients = &clients;
  if (on_mounted) {
    on_mounted(node_id);
  }
  while (!node.is_unmounting) {
    co_await node.unmount_waiters.wait();
  }
  co_await clients.join();
  node.file_system = nullptr;
  co_await (*file_system)->unmount();
  schedule_exit(process, {Role::kNode, node_id});
}

void SimulatedCluster::schedule_exit(SimulatedProcess& process, HostId host) {
  simulator_.schedule({}, [this, &process, host] {
    if (find_process(host) == &process) {
      end_process(host, KillMode::kProcess);
    }
  });
}

void SimulatedCluster::observe_view_record() {
  const std::optional<ViewRecord> record = decode_view_record(
      disk_.read_immediately(kViewRecordOffset, kBlockBytes), superblock_.volume_id);
  CHECK(record.has_value());
  const View& view = record->view;
  bool starts_recovery = view.needs_full_replay > published_view_.needs_full_replay;
  for (uint32_t node_id = 0; node_id < settings_.node_count; ++node_id) {
    observe_node_state(node_id, view);
    starts_recovery |= view.nodes[node_id].state == NodeState::kRecovering &&
                       view.nodes[node_id] != published_view_.nodes[node_id];
  }
  published_view_ = view;
  if (starts_recovery && on_recovery_started) {
    on_recovery_started();
  }
}

void SimulatedCluster::observe_node_state(uint32_t node_id, const View& view) {
  Node& node = nodes_[node_id];
  const NodeEntry& entry = view.nodes[node_id];
  const Duration now = simulator_.get_elapsed_time();
  if (entry.state == NodeState::kRecovering &&
      published_view_.nodes[node_id].state == NodeState::kActive &&
      !fault_log_.is_impaired(node_id, now - kMaxExpulsionDelayLeases * settings_.lease, now)) {
    errors_.push_back(fmt::format("node {} was expelled without a fault at {} ms", node_id,
                                  now / std::chrono::milliseconds(1)));
  }
  if (node.admission && !view.is_member(*node.admission) && view.needs_full_replay == 0 &&
      entry.state != NodeState::kRecovering) {
    fault_log_.failures.push_back(
        {.type = NodeFailure::Type::kRecovered, .node = node_id, .timestamp = take_timestamp()});
    node.admission.reset();
  }
  if (!node.admission && entry.state == NodeState::kActive) {
    node.admission = Registration{view.boot_id, node_id, entry.generation};
    for (NodeFailure& failure : fault_log_.failures) {
      if (failure.node == node_id && !failure.readmission_time) {
        failure.readmission_time = now;
      }
    }
  }
}

}  // namespace tandemfs
