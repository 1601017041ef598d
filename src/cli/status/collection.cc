#include <fmt/chrono.h>
#include <fmt/format.h>

#include "cli/status/lock_locator.h"
#include "cli/status/report.h"
#include "fs/allocation/region_table.h"
#include "journal/quarantine.h"
#include "journal/replay.h"
#include "lock/status.h"
#include "membership/peer_table.h"
#include "membership/recovery_history.h"
#include "membership/standby_monitor.h"
#include "membership/timing.h"

namespace tandemfs {
namespace {

using Json = StatusReport;
using Reply = Result<LockServerStatus>;

// For each of the lock servers, the volume and the paths.
constexpr std::chrono::seconds kQueryTimeout(2);
constexpr int kMinLimitingPingWaitPercent = 20;
// The kernel also holds its locks for the lookups before each rename, which take about half as
// long.
constexpr int kMinLimitingSerialSectionPercent = 50;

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
  Json server = {{"id", id},
                 {"address", endpoint.to_string()},
                 {"is_voter", (view.voter_mask & get_server_bit(id)) != 0}};
  if (!reply) {
    server.update({{"state", "unreachable"}, {"error", reply.error().to_string()}});
    return server;
  }
  const LockCounts& counts = reply->counts;
  server.update({{"state", view.lock_server_instances[id] == reply->instance ? "live" : "joining"},
                 {"version", reply->program_version.to_string()},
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

// Only the coordinator knows the leases. The others' reports serve while it is unreachable.
Json describe_nodes(const std::vector<Reply>& replies, const View& view) {
  std::map<uint32_t, MemberReport> members;
  for (const Reply& reply : replies) {
    for (const MemberReport& member : reply ? reply->members : std::vector<MemberReport>()) {
      if (member.is_rejoining == 0 &&
          (!members.contains(member.node_id) || member.remaining_lease_ns >= 0)) {
        members[member.node_id] = member;
      }
    }
  }
  Json nodes = Json::array();
  for (uint32_t id = 0; id < view.nodes.size(); ++id) {
    const NodeEntry& entry = view.nodes[id];
    if (entry.state == NodeState::kAbsent) {
      continue;
    }
    Json node = {{"id", id},
                 {"state", entry.state == NodeState::kActive ? "active" : "recovering"},
                 {"generation", entry.generation < kEarlierBootFlag ? entry.generation : 0}};
    if (const auto found = members.find(id); found != members.end()) {
      const MemberReport& member = found->second;
      node["address"] = member.address.to_string();
      node["version"] = member.program_version.to_string();
      node["heartbeat_age_ms"] = to_milliseconds(Duration(member.heartbeat_age_ns));
      const ClockReport& clock = member.clock;
      const bool is_granted =
          clock.trusts_lease != 0 && clock.declared_mode == ClockMode::kStoppable;
      node["clock_mode"] =
          get_clock_mode_name(is_granted ? ClockMode::kContinuous : clock.declared_mode);
      node["relies_on_power_fence"] = is_granted;
      node["ping_wait_percent"] = clock.ping_wait_percent;
      node["serial_section_percent"] = clock.serial_section_percent;
      if (member.remaining_lease_ns >= 0) {
        node["lease_ms"] = to_milliseconds(Duration(member.remaining_lease_ns));
      }
    }
    nodes.push_back(node);
  }
  return nodes;
}

Json list_hints(const Json& nodes) {
  Json hints = Json::array();
  for (const Json& node : nodes) {
    if (const int percent = node.value("ping_wait_percent", 0);
        percent >= kMinLimitingPingWaitPercent &&
        node["clock_mode"] == get_clock_mode_name(ClockMode::kStoppable)) {
      hints.push_back(fmt::format(
          "node {} waits for pings {}% of the time; set clock_mode = \"continuous\" if its machine "
          "is never stopped together with its clock, or configure a power fence",
          node["id"].dump(), percent));
    }
    if (const int percent = node.value("serial_section_percent", 0);
        percent >= kMinLimitingSerialSectionPercent) {
      hints.push_back(fmt::format(
          "a mount of node {} spends {}% of the time in its serial section, renaming one file at a "
          "time; start its programs with libtandemfs-preload.so, or add mount points",
          node["id"].dump(), percent));
    }
  }
  return hints;
}

Json describe_recovery(const RecoveryEntry& entry) {
  const bool is_for_all_nodes = entry.node_id == RecoveryEntry::kAllNodes;
  Json recovery = {
      {"time", fmt::format("{:%FT%T}Z", fmt::gmtime(entry.start_time_ns / std::nano::den))},
      {"node", is_for_all_nodes ? Json("all") : Json(entry.node_id)},
      {"coordinator", entry.coordinator},
      {"reason", entry.reason.to_string()}};
  if (!is_for_all_nodes) {
    recovery["generation"] = entry.generation;
  }
  if (entry.duration_ns >= 0) {
    recovery["duration_ms"] = to_milliseconds(Duration(entry.duration_ns));
    recovery["replayer"] = entry.replayer;
  }
  return recovery;
}

bool is_node_rejoining(const std::vector<Reply>& replies, uint32_t node_id) {
  return std::ranges::any_of(replies, [=](const Reply& reply) {
    return reply && std::ranges::any_of(reply->members, [=](const MemberReport& member) {
             return member.node_id == node_id && member.is_rejoining != 0 && member.is_refused == 0;
           });
  });
}

// Returns the reasons for which calls cannot complete now, as far as the lock servers know them.
Json list_problems(const ClusterConfig& config, const std::vector<Reply>& replies,
                   const View& view) {
  Json problems = Json::array();
  if (std::ranges::none_of(
          replies, [](const Reply& reply) { return reply && reply->has_coordinator_lease; })) {
    problems.push_back("no reachable lock server has the coordinator's lease");
  }
  std::set<uint32_t> stalled_node_ids;
  for (size_t id = 0; id < replies.size(); ++id) {
    const uint64_t instance = view.lock_server_instances[id];
    if (const Status status = replies[id] ? check_server_id(config, id, *replies[id]) : Status();
        !status) {
      problems.push_back(status.error().to_string());
    } else if (instance != 0 && (!replies[id] || replies[id]->instance != instance)) {
      problems.push_back(fmt::format("lock server {} does not serve its shards", id));
    }
    if (replies[id] && replies[id]->refusing_node) {
      problems.push_back(describe_lost_writes(*replies[id]->refusing_node));
    }
    for (const MemberReport& member :
         replies[id] ? replies[id]->members : std::vector<MemberReport>()) {
      if (member.clock.has_stalled_call != 0 && stalled_node_ids.insert(member.node_id).second) {
        problems.push_back(fmt::format("a call on node {} has waited for {} leases or more",
                                       member.node_id, kStalledCallLeases));
      }
      if (member.is_refused != 0) {
        problems.push_back(
            fmt::format("node {} at {} is mounted and is refused; its log has the cause",
                        member.node_id, member.address.to_string()));
      }
    }
    if (replies[id] && replies[id]->mark_problem) {
      const Json message = replies[id]->mark_problem->message;
      if (std::count(problems.begin(), problems.end(), message) == 0) {
        problems.push_back(message);
      }
    }
  }
  // Only a node replays, so the flag is normal until the first one mounts.
  if (view.needs_full_replay != 0 && std::ranges::any_of(replies, [](const Reply& reply) {
        return reply && reply->responsive_node_count > 0;
      })) {
    problems.push_back("the journals of all nodes need a replay");
  }
  for (uint32_t id = 0; id < view.nodes.size(); ++id) {
    const NodeState state = view.nodes[id].state;
    if (state != NodeState::kAbsent && state != NodeState::kActive) {
      problems.push_back(fmt::format("node {} is recovering", id));
    } else if (state == NodeState::kAbsent && is_node_rejoining(replies, id)) {
      problems.push_back(
          fmt::format("node {} is mounted and has not rejoined; its log has the cause", id));
    }
  }
  return problems;
}

struct ContendedLock : ContendedResource {
  LockLocation location;
};

std::vector<ContendedLock> select_contended_locks(const std::vector<Reply>& replies) {
  std::vector<ContendedLock> locks;
  for (const Reply& reply : replies) {
    for (const auto& resource :
         reply ? reply->contended_resources : std::vector<ContendedResource>()) {
      locks.push_back({resource});
    }
  }
  std::ranges::sort(locks, std::greater(), &ContendedLock::revocation_count);
  locks.resize(std::min(locks.size(), kMaxContendedResourceCount));
  return locks;
}

Json describe_lock(const ContendedLock& lock) {
  Json description = {{"resource", fmt::format("{:#x}", lock.resource)},
                      {"kind", get_lock_kind(lock.resource)},
                      {"revocations", lock.revocation_count},
                      {"waiters", lock.waiter_count}};
  if (lock.location.inode_number) {
    description["inode"] = *lock.location.inode_number;
  }
  if (lock.location.path) {
    description["path"] = *lock.location.path;
  }
  return description;
}

Task<> locate_locks(BlockDevice& device, const Superblock& superblock,
                    std::vector<ContendedLock>& locks) {
  LockLocator locator(device, superblock);
  for (ContendedLock& lock : locks) {
    std::ignore = co_await locator.locate_lock(lock.resource, lock.location);
  }
}

// Adds the fields "block_server", "space" and "recoveries" to `report`, and the locations to
// `locks`.
Task<Status> inspect_volume(Network& network, const ClusterConfig& config, Json& report,
                            std::vector<ContendedLock>& locks) {
  const auto device = CO_TRY(
      co_await BlockClient::connect_to_owner(network, config.list_block_servers(), kQueryTimeout));
  report["block_server"] = device->get_endpoint().to_string();
  report["block_server_version"] = device->get_server_version();
  const Superblock superblock = CO_TRY(co_await read_superblock(*device));
  if (has_quarantine(superblock)) {
    const auto pages = CO_TRY(co_await read_quarantine(*device, superblock));
    report["problems"].push_back(describe_quarantine(pages) + "; run tandemfs fsck --repair");
  }
  const VolumeStatistics space = CO_TRY(co_await read_volume_statistics(*device, superblock));
  report["space"] = {{"total_bytes", space.total_bytes},
                     {"free_bytes", space.free_bytes},
                     {"used_inodes", space.used_inode_count},
                     {"node_slots", superblock.slot_count}};
  report["space"].update(
      {{"reserve_bytes", space.get_reserve_bytes()}, {"is_nearly_full", space.is_nearly_full()}});
  if (space.is_nearly_full()) {
    report["hints"].push_back(describe_nearly_full_volume(space));
  }
  const auto history = CO_TRY(co_await read_recovery_history(*device, superblock.volume_id));
  report["recoveries"] = Json::array();
  for (const RecoveryEntry& entry : history) {
    report["recoveries"].push_back(describe_recovery(entry));
  }
  co_await run_with_timeout(locate_locks(*device, superblock, locks), kQueryTimeout);
  const Status allocation = co_await device->allocate_range(0, 0);
  if (!allocation && allocation.error().code == ENOSPC) {
    report["problems"].push_back("the filesystem under the image is full");
  }
  // The block server's cache answers reads even if its disk takes no writes.
  co_return co_await device->flush();
}

// Null unless a lock server has recently heard from a standby.
Task<Json> describe_standby(Network& network, const ClusterConfig& config,
                            const std::vector<Reply>& replies) {
  for (size_t id = 0; id < replies.size(); ++id) {
    if (!replies[id]) {
      continue;
    }
    const auto standby =
        co_await run_with_timeout(query_standby(network, config.lock_servers[id]), kQueryTimeout);
    if (standby && *standby && !(*standby)->address.to_string().empty()) {
      const std::string obstacle = (*standby)->obstacle.to_string();
      co_return Json{{"address", (*standby)->address.to_string()},
                     {"obstacle", obstacle.empty() ? Json() : Json(obstacle)}};
    }
  }
  co_return Json();
}

}  // namespace

Task<Result<StatusReport>> collect_status_report(Network& network, const ClusterConfig& config) {
  const std::vector<Reply> replies =
      co_await query_all_lock_servers(network, config, kQueryTimeout);
  const View view = CO_TRY(find_newest_view(replies));
  Json report = {{"boot_id", view.boot_id},
                 {"epoch", view.epoch},
                 {"coordinator", view.boot_id == 0 ? Json() : Json(view.coordinator)},
                 {"is_replaying_all_journals", view.needs_full_replay != 0},
                 {"nodes", describe_nodes(replies, view)},
                 {"lock_servers", Json::array()},
                 {"contended_locks", Json::array()},
                 {"problems", list_problems(config, replies, view)}};
  report["hints"] = list_hints(report["nodes"]);
  for (size_t id = 0; id < replies.size(); ++id) {
    report["lock_servers"].push_back(
        describe_lock_server(id, config.lock_servers[id], replies[id], view));
  }
  if (config.second_block_server) {
    report["standby"] = co_await describe_standby(network, config, replies);
  }
  std::vector<ContendedLock> locks = select_contended_locks(replies);
  if (!config.block_server.host.empty()) {
    // The client pings, so it would wait indefinitely for a live server with a stalled disk.
    const Status status =
        (co_await run_with_timeout(inspect_volume(network, config, report, locks),
                                   3 * kQueryTimeout))
            .value_or(make_error(ETIMEDOUT, "the block server's disk does not answer"));
    if (!status) {
      report["volume_error"] = status.error().to_string();
      report["problems"].push_back("the volume is unavailable: " + status.error().to_string());
    }
  }
  for (const ContendedLock& lock : locks) {
    report["contended_locks"].push_back(describe_lock(lock));
  }
  co_return report;
}

}  // namespace tandemfs
