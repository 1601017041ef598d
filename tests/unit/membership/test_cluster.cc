#include "test_cluster.h"

#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <boost/scope_exit.hpp>

#include "block/block_server.h"

namespace tandemfs {
namespace {

constexpr uint16_t kPort = 7000;

Task<> serve_connection(MembershipServer& membership, std::unique_ptr<Stream> stream) {
  const Result<Service> service = co_await accept_service(*stream);
  if (service == Service::kMembership) {
    co_await membership.serve_connection(std::move(stream));
  } else if (service == Service::kAdmissionReport) {
    co_await membership.serve_admission_reports(std::move(stream));
  }
}

Task<> accept_connections(MembershipServer& membership, Listener& listener) {
  TaskScope scope;
  while (true) {
    scope.spawn(serve_connection(membership, co_await listener.accept()));
  }
}

Task<> run_server(TestServer& server, ClusterConfig config, MarkStore& mark_store) {
  const auto listener = server.process->listen({server.process->get_host(), kPort}).value();
  const auto membership = MembershipServer::create(*server.process, config, server.id, mark_store);
  server.membership = membership.get();
  TaskScope scope;
  scope.spawn(accept_connections(*membership, *listener));
  server.failure = co_await membership->wait_for_failure();
  server.membership = nullptr;
}

}  // namespace

bool TestNode::has_lease() const {
  const Scheduler::Activation activation(*process);
  return process->is_alive() && client != nullptr && client->has_lease();
}

bool TestNode::trusts_lease() const {
  return process->is_alive() && client != nullptr &&
         process->get_time() < client->get_trusted_lease_end();
}

TestCluster::TestCluster(uint32_t server_count, uint64_t seed, Duration lease)
    : simulator(seed), config{.block_server = {kArrayHost, kPort}, .lease = lease} {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  for (uint32_t server_id = 0; server_id < server_count; ++server_id) {
    config.lock_servers.push_back({get_server_host(server_id), kPort});
  }
}

TestCluster::~TestCluster() {
  simulator.kill_all_processes();
  if (!expects_violation) {
    EXPECT_THAT(disk.get_violations(), testing::IsEmpty());
  }
}

SimulatedProcess& TestCluster::create_process(const std::string& host) {
  if (clock_source != nullptr) {
    ProcessOptions options = clock_source->get_options();
    options.clock_source = clock_source;
    return simulator.create_process(host, options);
  }
  constexpr int64_t kDriftsPpm[] = {-50'000, 0, 50'000};
  return simulator.create_process(
      host, {.clock_drift_ppm = simulator.get_random().draw_element(kDriftsPpm),
             .cluster_key = cluster_key});
}

void TestCluster::start_array(const std::string& host) {
  array_ = &create_process(host);
  array_->spawn(run_array(*array_));
}

TestServer& TestCluster::start_server(uint32_t server_id, const std::string& host) {
  TestServer& server = servers_.emplace_back(
      TestServer{.id = server_id,
                 .process = &create_process(host.empty() ? get_server_host(server_id) : host)});
  server.process->spawn(run_server(server, config, mark_stores[server.process->get_host()]));
  if (host.empty()) {
    latest_servers_[server_id] = &server;
  }
  return server;
}

TestNode& TestCluster::start_node(uint32_t node_id, const std::string& host) {
  TestNode& node = nodes_.emplace_back(TestNode{
      .id = node_id, .process = &create_process(host.empty() ? get_node_host(node_id) : host)});
  ClusterConfig node_config = config;
  const std::string& machine = (clock_source != nullptr ? clock_source : node.process)->get_host();
  node_config.machine.host_hash = compute_checksum(as_byte_span(machine), 0);
  node.process->spawn(run_node(node, node_config));
  if (host.empty()) {
    latest_nodes_[node_id] = &node;
  }
  return node;
}

TestNode& TestCluster::replace_node(uint32_t node_id) {
  const std::optional<NodeIdentity> identity = get_node(node_id).identity;
  TestNode& node = start_node(node_id);
  node.identity = identity;
  return node;
}

bool TestCluster::start_all(uint32_t node_count) {
  start_array();
  for (uint32_t server_id = 0; server_id < config.lock_servers.size(); ++server_id) {
    start_server(server_id);
  }
  for (uint32_t node_id = 0; node_id < node_count; ++node_id) {
    start_node(node_id);
  }
  return run_until_stable(5 * config.lease);
}

Task<> TestCluster::run_array(SimulatedProcess& process) {
  const auto server =
      BlockServer::create(disk, fence_store_, {.flush_latency = std::chrono::milliseconds(1)})
          .value();
  const auto listener = process.listen({process.get_host(), kPort}).value();
  co_await server->serve_listener(*listener);
}

Task<> TestCluster::run_node(TestNode& node, ClusterConfig node_config) {
  const auto client = MembershipClient::create(
      *node.process, node_config, node.id,
      [this, &node](BlockDevice& device, std::optional<uint32_t> slot) {
        return replay_markers(node, device, slot);
      },
      [this, &node](BlockDevice&) -> Task<Status> {
        co_await sleep_for(replay_duration / 10);
        if (const int code = node.restoration_error_code; code != 0) {
          co_await sleep_for(replay_duration);  // The successful results arrive first.
          co_return make_error(code);
        }
        co_return Status();
      },
      disk.get_incarnation());
  client->track_identity(node.identity,
                         [&node](const NodeIdentity& identity) { node.identity = identity; });
  node.client = client.get();
  while (!node.has_left) {
    node.admission.reset();
    const Result<Registration> admission = co_await client->join();
    if (!admission) {
      node.join_error = admission.error();
      break;
    }
    node.admission = *admission;
    ++node.admission_count;
    co_await run_admission(node, node_config.lease);
  }
  node.client = nullptr;
}

Task<> TestCluster::run_admission(TestNode& node, Duration lease) {
  using enum JournalMarker::Kind;
  const Registration admission = *node.admission;
  const auto device =
      co_await BlockClient::connect_to_owner(*node.process, config.list_block_servers(), lease / 2);
  if (!device || !co_await (*device)->register_writer(admission)) {
    co_return;
  }
  node.client->set_array_probe([&] { return (*device)->get_round_trip(); });
  BOOST_SCOPE_EXIT_ALL(&) { node.client->set_array_probe(Duration::max); };
  while (node.get_view().is_member(admission) &&
         co_await disk.write_marker(**device, node.id, {kDirty, admission})) {
    if (node.should_leave && co_await disk.write_marker(**device, node.id, {kClosed, admission})) {
      node.admission.reset();
      co_await node.client->leave();
      node.has_left = true;
      co_return;
    }
    co_await sleep_for(lease / 40);
  }
}

Task<Status> TestCluster::replay_markers(TestNode& node, BlockDevice& device,
                                         std::optional<uint32_t> slot) {
  if (node.remaining_replay_failures > 0) {
    --node.remaining_replay_failures;
    co_return make_error(EIO, "injected replay failure");
  }
  if (slot) {
    ++node.running_replay_count;
    co_await sleep_for(replay_duration);
    --node.running_replay_count;
    co_return co_await disk.write_marker(device, *slot, {JournalMarker::Kind::kReplayed});
  }
  for (uint32_t node_id = 0; node_id < CheckedDisk::kSlotCount; ++node_id) {
    CO_TRY(co_await disk.write_marker(device, node_id, {JournalMarker::Kind::kReplayed}));
  }
  co_return Status();
}

bool TestCluster::is_stable() const {
  const View& view = disk.get_view();
  const auto is_node_stable = [&](const TestNode& node) {
    return !node.process->is_alive() || node.has_left || node.join_error ||
           (node.admission && node.has_lease() && !view.is_newer_than(node.get_view()));
  };
  const auto is_server_stable = [&](const TestServer& server) {
    return !server.process->is_alive() || server.failure ||
           (server.membership != nullptr &&
            view.lock_server_instances[server.id] == server.membership->get_instance() &&
            !view.is_newer_than(server.membership->get_view_tracker().get_view()));
  };
  return std::ranges::all_of(nodes_, is_node_stable) &&
         std::ranges::all_of(servers_, is_server_stable);
}

void TestCluster::check_leases() {
  const View& view = disk.get_view();
  for (TestNode& node : nodes_) {
    if (!node.admission) {
      continue;
    }
    // The first view after a block-server restart precedes the lease wait, and reassigns nothing.
    const bool has_ended = !view.is_member(*node.admission) && view.needs_full_replay == 0;
    if (has_ended && view.nodes[node.id].state != NodeState::kRecovering && node.trusts_lease()) {
      disk.add_violation(fmt::format("node {} trusts its lease without its locks", node.id));
    }
    if (!node.has_lease()) {
      node.has_lost_lease = true;
    } else if (has_ended && !may_stop_clocks) {
      disk.add_violation(fmt::format("node {} has a lease after its admission ended", node.id));
    }
  }
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  return simulator.run_until(
      [&] {
        check_leases();
        return condition();
      },
      timeout);
}

bool TestCluster::run_until_stable(Duration timeout) {
  return run_until([this] { return is_stable(); }, timeout);
}

void TestCluster::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

}  // namespace tandemfs
