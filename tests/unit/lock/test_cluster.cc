#include "test_cluster.h"

#include "counters.h"

namespace tandemfs {
namespace {

Task<> serve_lock_connection(std::unique_ptr<Stream> stream, LockService& service) {
  if (co_await accept_service(*stream)) {
    co_await service.serve_connection(std::move(stream));
  }
}

template <typename Process>
void offer_view_later(Simulator& simulator, const std::weak_ptr<Process>& receiver,
                      const View& view, Duration max_delay) {
  simulator.schedule(simulator.get_random().draw_duration({}, max_delay), [receiver, view] {
    if (const auto process = receiver.lock()) {
      process->views.offer_view(view);
    }
  });
}

}  // namespace

SharedBytes encode_version(uint64_t version) {
  Bytes page;
  append_struct(page, version);
  page.resize(kMaxValueBytes);
  return share_bytes(std::move(page));
}

Task<> serve_lock_connections(Listener& listener, LockService& service) {
  TaskScope connections;
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.accept();
    connections.spawn(serve_lock_connection(std::move(stream), service));
  }
}

Task<> TestOwner::write_back(ResourceId resource) {
  CHECK(active_write_backs.insert(resource).second);
  const uint64_t version = journal.at(resource);
  co_await sleep_for(write_back_latency);
  disk_[resource] = version;
  journal.erase(resource);
  active_write_backs.erase(resource);
}

std::optional<uint64_t> TestOwner::validate_value(ResourceId /*resource*/, ByteSpan value) {
  return value.size() == kMaxValueBytes ? ByteReader(value).read_struct<uint64_t>() : std::nullopt;
}

uint64_t TestOwner::read_version(ResourceId resource, const LockGuard& guard) {
  SharedBytes& value = guard.get_cache().value;
  if (!value) {
    ++disk_read_count;
    value = encode_version(disk_[resource]);
  }
  return *ByteReader(*value).read_struct<uint64_t>();
}

void TestOwner::write_version(ResourceId resource, const LockGuard& guard, uint64_t version) {
  guard.get_cache().value = encode_version(version);
  journal[resource] = version;
}

void TestOwner::replay_journal() {
  for (const auto& [resource, version] : std::exchange(journal, {})) {
    disk_[resource] = std::max(disk_[resource], version);
  }
}

Acquisition::Acquisition(TestNode& node, ResourceId resource, LockMode mode) : node_(node) {
  const Scheduler::Activation activation(node.process);
  scope_.spawn(acquire(resource, mode));
}

Task<> Acquisition::acquire(ResourceId resource, LockMode mode) {
  guard = co_await node_.client->acquire(resource, mode);
}

void Acquisition::release() {
  const Scheduler::Activation activation(node_.process);
  scope_.close();
  guard = {};
}

TestCluster::TestCluster(const TestClusterOptions& options)
    : simulator(options.seed),
      servers(options.server_count),
      nodes(options.node_count),
      options_(options) {
  config.lease = options.lease;
  view.boot_id = 1;
  for (uint32_t id = 0; id < options.server_count; ++id) {
    config.lock_servers.push_back({get_server_host(id), 7000});
    start_server(id);
  }
  for (uint32_t slot = 0; slot < options.node_count; ++slot) {
    admit_node(slot);
  }
  publish_view();
  run_until_quiescent();
}

TestCluster::~TestCluster() {
  for (const auto& node : nodes) {
    if (node) {
      node->client->close();
    }
  }
  simulator.kill_all_processes();
}

View TestCluster::create_next_view() {
  ++view.epoch;
  const auto& instances = view.lock_server_instances;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    ShardEntry& shard = view.shards[index];
    uint32_t owner = index % servers.size();
    for (size_t attempt = 0; attempt < servers.size() && instances[owner] == 0; ++attempt) {
      owner = (owner + 1) % servers.size();
    }
    if (shard.lock_server != owner ||
        instances[owner] != published_view_.lock_server_instances[owner]) {
      shard = {owner, instances[owner] == 0 ? 0 : view.epoch};
    }
  }
  published_view_ = view;
  return view;
}

void TestCluster::publish_view() { publish_view_with_delay({}); }

void TestCluster::publish_view_with_delay(Duration max_delay) {
  const View next_view = create_next_view();
  for (const auto& server : servers) {
    offer_view_later<TestServer>(simulator, server, next_view, max_delay);
  }
  for (const auto& node : nodes) {
    offer_view_later<TestNode>(simulator, node, next_view, max_delay);
  }
}

void TestCluster::start_server(uint32_t id) {
  SimulatedProcess& process = simulator.create_process(get_server_host(id));
  const Scheduler::Activation activation(process);
  auto server = std::make_shared<TestServer>(process);
  view.lock_server_instances[id] = generate_random() | 1;
  server->listener = *process.listen(config.lock_servers[id]);
  server->service = std::make_unique<LockService>(server->views, id, view.lock_server_instances[id],
                                                  config.lease, options_.server);
  process.spawn(serve_lock_connections(*server->listener, *server->service));
  servers[id] = std::move(server);
}

void TestCluster::kill_server(uint32_t id, KillMode mode) {
  servers[id]->process.kill(mode);
  servers[id].reset();
  view.lock_server_instances[id] = 0;
}

TestNode& TestCluster::admit_node(uint32_t slot) {
  SimulatedProcess& process = simulator.create_process(get_node_host(slot));
  const Scheduler::Activation activation(process);
  auto node = std::make_shared<TestNode>(process, TestOwner(disk));
  const uint32_t generation = view.nodes[slot].generation + 1;
  view.nodes[slot] = {NodeState::kActive, generation};
  node->views.offer_view(create_next_view());
  node->client = LockClient::create(process, config, node->views, {view.boot_id, slot, generation},
                                    node->owner, options_.client);
  nodes[slot] = std::move(node);
  return *nodes[slot];
}

// The client is closed, not destroyed, so that tests can still read the modes that it held.
void TestCluster::kill_node(uint32_t slot, KillMode mode) {
  TestNode& node = *nodes[slot];
  node.process.pause();
  if (mode == KillMode::kHost) {
    simulator.get_network().isolate(node.process.get_host());
  }
  node.client->close();
  node.process.kill(mode);
  view.nodes[slot] = {NodeState::kRecovering, view.nodes[slot].generation + 1};
}

void TestCluster::recover_node(uint32_t slot) {
  nodes[slot]->owner.replay_journal();
  nodes[slot].reset();
  simulator.get_network().end_isolation(get_node_host(slot));
  view.nodes[slot].state = NodeState::kAbsent;
}

uint64_t TestCluster::read_version(uint32_t slot, ResourceId resource, LockMode mode) {
  const Acquisition acquisition(*nodes[slot], resource, mode);
  CHECK(simulator.run_until([&] { return acquisition.is_granted(); }, config.lease));
  return covers_value(mode) ? nodes[slot]->owner.read_version(resource, acquisition.guard) : 0;
}

void TestCluster::write_version(uint32_t slot, ResourceId resource, uint64_t version) {
  const Acquisition acquisition(*nodes[slot], resource, LockMode::kExclusive);
  CHECK(simulator.run_until([&] { return acquisition.is_granted(); }, config.lease));
  nodes[slot]->owner.write_version(resource, acquisition.guard, version);
}

}  // namespace tandemfs
