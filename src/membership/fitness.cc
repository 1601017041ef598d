#include "membership/fitness.h"

namespace tandemfs {
namespace {

// The coordinator's lease runs from the start of one write, and must last until the next has ended.
bool can_renew_leases(Fitness server, const MembershipTiming& timing) {
  return 2 * server.get_array_round_trip() < apply_drift_margin(timing.coordinator_lease) &&
         server.array_round_trip_ms != Fitness::kMaxRoundTripMs;
}

}  // namespace

Advantage find_advantage(Fitness server, Fitness other, const MembershipTiming& timing) {
  using enum Advantage;
  if (is_isolated(other.heard_node_count, server.heard_node_count)) {
    return kIsNotIsolated;
  }
  if (is_isolated(server.heard_node_count, other.heard_node_count)) {
    return kNone;
  }
  if (can_renew_leases(server, timing) != can_renew_leases(other, timing)) {
    return can_renew_leases(server, timing) ? kCanRenewLeases : kNone;
  }
  if (server.heard_node_count != other.heard_node_count) {
    return server.heard_node_count > other.heard_node_count ? kHearsMoreNodes : kNone;
  }
  return server.is_slow < other.is_slow ? kIsFast : kNone;
}

Duration estimate_replay_cost(Fitness node, int64_t ticket_count, const MembershipTiming& timing) {
  // A planned restart waits for a replay, so the lower bound does not grow with a longer lease.
  return (ticket_count + 1) * std::max(node.get_array_round_trip(), timing.min_view_interval);
}

}  // namespace tandemfs
