#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "lock/status.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

using Json = nlohmann::ordered_json;
using Reply = Result<LockServerStatus>;

constexpr std::chrono::seconds kQueryTimeout(2);

struct Arguments {
  SettingSources sources;
  bool use_json = false;
};

Task<> query_server(Network& network, Endpoint endpoint, Reply& reply) {
  reply = (co_await run_with_timeout(query_lock_server(network, endpoint), kQueryTimeout))
              .value_or(
                  make_error(ETIMEDOUT, fmt::format("no reply from {} within {} s",
                                                    endpoint.to_string(), kQueryTimeout.count())));
}

Task<std::vector<Reply>> query_all_servers(Network& network, const ClusterConfig& config) {
  std::vector<Reply> replies(config.lock_servers.size());
  TaskScope scope;
  for (size_t id = 0; id < replies.size(); ++id) {
    scope.spawn(query_server(network, config.lock_servers[id], replies[id]));
  }
  co_await scope.join();
  co_return replies;
}

Result<View> find_newest_view(const std::vector<Reply>& replies) {
  std::optional<View> newest;
  std::string errors;
  for (const Reply& reply : replies) {
    if (!reply) {
      errors += "\n  " + reply.error().to_string();
    } else if (!newest || reply->view.is_newer_than(*newest)) {
      newest = reply->view;
    }
  }
  if (!newest) {
    return make_error(EHOSTUNREACH, "no lock server answered:" + errors);
  }
  return *newest;
}

Json describe_lock_server(size_t id, const Endpoint& endpoint, const Reply& reply,
                          const View& view) {
  Json server = {{"id", id}, {"address", endpoint.to_string()}};
  if (!reply) {
    server.update({{"state", "unreachable"}, {"error", reply.error().to_string()}});
    return server;
  }
  const LockCounts& counts = reply->counts;
  server.update({{"state", view.lock_server_instances[id] == reply->instance ? "live" : "joining"},
                 {"connected_nodes", counts.connected_node_count},
                 {"shards", counts.shard_count},
                 {"rebuilding_shards", counts.rebuilding_shard_count},
                 {"locks", counts.lock_count},
                 {"waiters", counts.waiter_count},
                 {"cached_bytes", counts.value_bytes},
                 {"grants", counts.grant_count},
                 {"revocations", counts.revocation_count},
                 {"contended_locks", Json::array()}});
  for (const ContendedResource& lock : reply->contended_resources) {
    server["contended_locks"].push_back({{"resource", fmt::format("{:#x}", lock.resource)},
                                         {"revocations", lock.revocation_count},
                                         {"waiters", lock.waiter_count}});
  }
  return server;
}

Json describe_cluster(const ClusterConfig& config, const std::vector<Reply>& replies,
                      const View& view) {
  Json cluster = {{"boot_id", view.boot_id},
                  {"epoch", view.epoch},
                  {"coordinator", view.boot_id == 0 ? Json() : Json(view.coordinator)},
                  {"is_replaying_all_journals", view.needs_full_replay != 0},
                  {"nodes", Json::array()},
                  {"lock_servers", Json::array()}};
  for (size_t id = 0; id < view.nodes.size(); ++id) {
    if (const NodeEntry& node = view.nodes[id]; node.state != NodeState::kAbsent) {
      cluster["nodes"].push_back(
          {{"id", id},
           {"state", node.state == NodeState::kActive ? "active" : "recovering"},
           {"generation", node.generation}});
    }
  }
  for (size_t id = 0; id < replies.size(); ++id) {
    cluster["lock_servers"].push_back(
        describe_lock_server(id, config.lock_servers[id], replies[id], view));
  }
  return cluster;
}

// Prints the fields `columns` of each object in `rows`.
void print_table(std::string_view title, const Json& rows,
                 const std::vector<std::string>& columns) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& column : columns) {
    std::vector<std::string> cells = {column};
    for (const Json& row : rows) {
      const Json value = row.value(column, Json("-"));
      cells.push_back(value.is_string() ? value.get<std::string>() : value.dump());
    }
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < cells.size(); ++index) {
      lines[index] += fmt::format("  {:>{}}", cells[index], width);
    }
  }
  fmt::print("\n{} ({})\n{}\n", title, rows.size(), fmt::join(lines, "\n"));
}

void print_cluster(const Json& cluster) {
  if (cluster["coordinator"].is_null()) {
    fmt::print("no coordinator has published a view\n");
  } else {
    fmt::print("epoch {}, coordinator: lock server {}{}\n", cluster["epoch"].dump(),
               cluster["coordinator"].dump(),
               cluster["is_replaying_all_journals"] ? ", replaying all journals" : "");
  }
  print_table("nodes", cluster["nodes"], {"id", "state", "generation"});
  print_table("lock servers", cluster["lock_servers"],
              {"id", "address", "state", "shards", "locks", "waiters", "grants", "revocations"});
  for (const Json& server : cluster["lock_servers"]) {
    if (server.contains("error")) {
      fmt::print("  {}\n", server["error"].get<std::string>());
    }
  }
}

Status run_status(const Arguments& arguments) {
  const Settings settings = TRY(load_settings(arguments.sources));
  TRY(require_lock_servers(settings));
  const ClusterKey key = TRY(load_cluster_key(settings));
  EventLoop loop(key);
  const std::vector<Reply> replies = loop.run(query_all_servers(loop, settings.cluster));
  const View view = TRY(find_newest_view(replies));
  const Json cluster = describe_cluster(settings.cluster, replies, view);
  if (arguments.use_json) {
    fmt::print("{}\n", cluster.dump());
  } else {
    print_cluster(cluster);
  }
  return {};
}

}  // namespace

void add_status_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("status", "Show the members and lock servers");
  Arguments& arguments = bind_command(command, exit_code, run_status);
  add_cluster_options(command, arguments.sources);
  command.add_flag("--json", arguments.use_json, "Print one line of JSON");
}

}  // namespace tandemfs
