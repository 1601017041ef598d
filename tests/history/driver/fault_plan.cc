#include "history/driver/fault_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "history/driver/cluster.h"

namespace tandemfs::history {
namespace {

using Role = Target::Role;

struct FaultType {
  const char* name;
  Role role;
  FaultKind kind;
  size_t weight;
  FaultVariant variant = FaultVariant::kPlain;
};

constexpr std::array<FaultType, 16> kFaultTypes = {{
    {"node-kill", Role::kNode, FaultKind::kKill, 7},
    {"node-stop", Role::kNode, FaultKind::kStop, 4},
    {"node-partition", Role::kNode, FaultKind::kPartition, 6},
    {"lock-kill", Role::kLockServer, FaultKind::kKill, 3},
    {"lock-stop", Role::kLockServer, FaultKind::kStop, 2},
    {"lock-partition", Role::kLockServer, FaultKind::kPartition, 3},
    {"node-term", Role::kNode, FaultKind::kKill, 2, FaultVariant::kPlannedStop},
    {"lock-term", Role::kLockServer, FaultKind::kKill, 2, FaultVariant::kPlannedStop},
    {"block-kill", Role::kBlockServer, FaultKind::kKill, 2},
    {"block-term", Role::kBlockServer, FaultKind::kKill, 2, FaultVariant::kPlannedStop},
    {"block-stop", Role::kBlockServer, FaultKind::kStop, 1},
    {"block-partition", Role::kBlockServer, FaultKind::kPartition, 3},
    {"all-kill", Role::kAll, FaultKind::kKill, 1},
    {"node-process-kill", Role::kNode, FaultKind::kStop, 4, FaultVariant::kProcessKill},
    {"node-reload", Role::kNode, FaultKind::kStop, 4, FaultVariant::kReload},
    {"node-slow-link", Role::kNode, FaultKind::kPartition, 4, FaultVariant::kSlowLink},
}};

class FaultPlanner {
 public:
  explicit FaultPlanner(const DriverOptions& options)
      : options_(options), hosts_(list_hosts(options)), random_(options.recorder.seed) {
    for (const FaultType& type : kFaultTypes) {
      const bool is_default = type.variant <= FaultVariant::kPlannedStop &&
                              (options.has_standby || type.role != Role::kBlockServer ||
                               type.kind != FaultKind::kPartition);
      if (options.fault_types.empty() ? is_default
                                      : std::ranges::count(options.fault_types, type.name) > 0) {
        weighted_types_.insert(weighted_types_.end(), type.weight, &type);
      }
    }
    std::ranges::shuffle(unused_types_ = weighted_types_, random_);
    std::set<const FaultType*> seen_types;
    std::erase_if(unused_types_, [&](auto* type) { return !seen_types.insert(type).second; });
  }

  Round plan_round(size_t max_fault_count) {
    const size_t attempt_count = draw_below(2) == 0 ? 1 : 1 + draw_below(max_fault_count);
    Round round;
    for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
      // Every type occurs once before any is repeated, so that a short run covers them all.
      const FaultType& type = unused_types_.empty()
                                  ? *weighted_types_[draw_below(weighted_types_.size())]
                                  : *unused_types_.back();
      // Later faults tend to hit the recovery from earlier ones.
      const PlannedFault fault = plan_fault(type, round.empty() ? 0 : draw_leases(0, 1.5));
      if (is_compatible(round, fault)) {
        round.push_back(fault);
        std::erase(unused_types_, &type);
      }
    }
    return round;
  }

 private:
  size_t draw_below(size_t limit) { return random_() % limit; }

  Time draw_leases(double minimum, double maximum) {
    return convert_from_seconds(options_.lease_seconds *
                                std::uniform_real_distribution(minimum, maximum)(random_));
  }

  bool is_compatible(const Round& round, const PlannedFault& fault) const {
    uint32_t lock_fault_count = fault.target.role == Role::kLockServer ? 1 : 0;
    for (const PlannedFault& other : round) {
      lock_fault_count += other.target.role == Role::kLockServer ? 1 : 0;
      if (other.target == fault.target || other.target.role == Role::kAll ||
          fault.target.role == Role::kAll) {
        return false;
      }
    }
    return lock_fault_count < options_.lock_server_count;
  }

  PlannedFault plan_fault(const FaultType& type, Time start) {
    const size_t host_count = type.role == Role::kNode
                                  ? std::min(options_.node_count, options_.recorder.writer_count)
                                  : std::ranges::count(hosts_, type.role, &Target::role);
    // Short faults, faults that end about when the lease does, and long ones.
    constexpr std::array<std::pair<double, double>, 4> kLeaseRanges = {
        {{0.02, 0.8}, {0.8, 1.4}, {1.4, 2.5}, {1.4, 3}}};
    const auto [minimum, maximum] = kLeaseRanges[draw_below(kLeaseRanges.size())];
    PlannedFault fault{{start, start + draw_leases(minimum, maximum), type.kind, {type.role}}};
    fault.target.id = draw_below(std::max<size_t>(host_count, 1));
    if (type.role == Role::kBlockServer) {
      fault.target.id = 0;
    }
    fault.variant = type.variant;
    if (type.variant != FaultVariant::kPlain) {
      plan_variant(fault);
      return fault;
    }
    // A node that resumes behind a partition has only its own clock to tell that its lease is over.
    const bool is_node_stop = type.kind == FaultKind::kStop && type.role == Role::kNode;
    fault.follows_unsynced_change = is_node_stop && draw_below(3) != 0;
    if (type.kind == FaultKind::kPartition || (is_node_stop && draw_below(2) == 0)) {
      plan_partition(fault);
    }
    return fault;
  }

  void plan_variant(PlannedFault& fault) {
    if (fault.variant == FaultVariant::kPlannedStop) {
      fault.detail = kPlannedStopDetail;
    } else if (fault.variant == FaultVariant::kSlowLink) {
      fault.link_kilobits_per_second = 128U << draw_below(7);
      fault.end += draw_leases(1, 3);
      fault.detail = fmt::format("limit to {} kbit/s", fault.link_kilobits_per_second);
    } else {
      fault.follows_unsynced_change = draw_below(3) == 0;
      fault.end = fault.start + draw_leases(0.02, 0.8);
      fault.detail = fault.variant == FaultVariant::kReload ? kReloadDetail : kProcessKillDetail;
    }
  }

  void plan_partition(PlannedFault& fault) {
    using PeerSet = std::pair<std::string, std::function<bool(Target)>>;
    const auto select_role = [](Role role) {
      return [role](Target host) { return host.role == role; };
    };
    const Target lock_server{Role::kLockServer,
                             static_cast<uint32_t>(draw_below(options_.lock_server_count))};
    const std::array<PeerSet, 4> peer_sets = {
        PeerSet{"everything", [](Target) { return true; }},
        PeerSet{"lock servers", select_role(Role::kLockServer)},
        PeerSet{"block", select_role(Role::kBlockServer)},
        fault.target.role == Role::kNode
            ? PeerSet{format_target(lock_server), [&](Target host) { return host == lock_server; }}
            : PeerSet{"nodes", select_role(Role::kNode)}};
    // No standby replaces an owner that only the nodes cannot reach.
    const size_t set_count = peer_sets.size() - (fault.target.role == Role::kBlockServer ? 1 : 0);
    const auto& [peer_name, is_peer] = peer_sets[draw_below(set_count)];
    constexpr std::array kDirections = {"to", "from", "to and from", "to and from"};
    const size_t direction = draw_below(kDirections.size());
    fault.detail = fmt::format("drop {} {}", kDirections[direction], peer_name);
    for (const Target host : hosts_) {
      const bool are_both_nodes = host.role == Role::kNode && fault.target.role == Role::kNode;
      if (host == fault.target || are_both_nodes || !is_peer(host)) {
        continue;
      }
      if (direction != 1) {
        fault.blocked_links.emplace_back(fault.target, host);
      }
      if (direction != 0) {
        fault.blocked_links.emplace_back(host, fault.target);
      }
    }
  }

  const DriverOptions& options_;
  const std::vector<Target> hosts_;
  std::mt19937_64 random_;
  std::vector<const FaultType*> weighted_types_;
  std::vector<const FaultType*> unused_types_;
};

}  // namespace

std::vector<std::string> get_fault_type_names() {
  std::vector<std::string> names(kFaultTypes.size());
  std::ranges::transform(kFaultTypes, names.begin(), &FaultType::name);
  return names;
}

std::vector<Round> plan_faults(const DriverOptions& options) {
  FaultPlanner planner(options);
  std::vector<Round> rounds;
  for (size_t remaining = options.fault_count; remaining > 0; remaining -= rounds.back().size()) {
    rounds.push_back(
        planner.plan_round(std::min<size_t>(remaining, options.max_concurrent_faults)));
  }
  return rounds;
}

}  // namespace tandemfs::history
