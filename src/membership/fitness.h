#pragma once

// How well a process can make progress. Every choice of a coordinator or a replayer compares these.
// They are policy only: no value of them affects safety. See journal/fitness.md.

#include "membership/timing.h"

namespace tandemfs {

struct Fitness {
  static constexpr int64_t kMaxRoundTripMs = (1 << 19) - 1;

  uint32_t heard_node_count : 12 = 0;  // Of a lock server: node processes with a recent heartbeat.
  uint32_t is_slow : 1 = 0;            // Of a lock server; see SlownessMonitor.
  uint32_t array_round_trip_ms : 19 = 0;  // kMaxRoundTripMs without a connection.

  Duration get_array_round_trip() const { return std::chrono::milliseconds(array_round_trip_ms); }
  void set_array_round_trip(Duration round_trip) {
    array_round_trip_ms = std::min(to_milliseconds(round_trip), kMaxRoundTripMs);
  }
};

// Whether a lock server that hears `node_count` nodes is cut off from most of the nodes, given
// that there are at least `total_node_count`.
constexpr bool is_isolated(uint64_t node_count, uint64_t total_node_count) {
  return 2 * node_count < total_node_count;
}

// The criteria by which one lock server is a better coordinator than another, in their order.
enum class Advantage : uint8_t { kNone, kIsNotIsolated, kCanRenewLeases, kHearsMoreNodes, kIsFast };

// Returns the first criterion in which the two differ, or kNone unless it favors `server`. The
// relation has no cycle, so takeovers end while the fitnesses are constant.
Advantage find_advantage(Fitness server, Fitness other, const MembershipTiming& timing);

// Orders the nodes as replayers, lowest first. A replay is a sequence of round trips to the array.
Duration estimate_replay_cost(Fitness node, int64_t ticket_count, const MembershipTiming& timing);

}  // namespace tandemfs
