#pragma once

#include <algorithm>

#include "runtime/scheduler.h"

namespace tandemfs {

// Every interval of the membership protocol, as a fraction of ClusterConfig::lease. The
// arithmetic is in journal/membership.md.
struct MembershipTiming {
  // Safety. A lease is granted for one of these durations; its holder uses apply_drift_margin.
  Duration lease;
  Duration coordinator_lease = lease / 4;

  // Liveness only.
  Duration heartbeat_interval = lease / 10;
  Duration record_interval = lease / 20;  // Between writes, and between polls, of the view record.
  // Between flushes of an unchanged view. Nodes and lock servers recognize an older copy of the
  // volume by a later durable version of the record, so this bounds an unnoticed rollback.
  Duration flush_interval = std::min<Duration>(lease / 2, std::chrono::milliseconds(500));
  // A planned join or departure waits for these, so they do not grow with a longer lease.
  Duration planned_change_scale = std::min<Duration>(lease, std::chrono::seconds(2));
  Duration min_view_interval = planned_change_scale / 200;
  Duration tick_interval = planned_change_scale / 40;
  Duration retry_interval = planned_change_scale / 40;
  Duration handover_timeout = std::min<Duration>(lease, std::chrono::seconds(10));
  Duration max_listening_gap = lease / 10;
  Duration recent_heartbeat_age = lease / 4;
  Duration peer_timeout = lease / 2;
  // Elections. Each timeout is between two multiples of record_interval, so jitter adds no poll.
  Duration silent_coordinator_timeout = lease * 3 / 8;
  Duration unfit_coordinator_timeout = lease / 8;  // Or of a silent one that is not connected.
  Duration isolated_candidate_timeout = lease * 31 / 40;
  // A candidate learns of a cut link up to 0.35 leases after the node's last heartbeat. With this
  // timeout and the takeover, that must be less than the 0.85 leases which the node may use.
  Duration broken_link_timeout = lease * 11 / 40;
  Duration rival_precedence = lease / 8;  // The delay of a candidate that knows a fitter one.
  Duration round_trip_window = lease;     // See ArrayProber::get_peak_round_trip.
  Duration reconnect_grace = lease / 10;
  Duration idle_connection_timeout = 2 * lease;
  // A node's refusal of an older image outlasts its connection, for its next process to repeat it.
  Duration refusal_retention = 2 * lease;
  Duration max_reclaim_pause = 5 * lease;
  // From the recovery of a silent node, which follows its first silent lease.
  Duration file_lock_retention = 14 * lease;
  Duration max_overdue_time = 1800 * lease;  // Of a node without a connection.
  // A lock server is slow for a node if its round trip exceeds this, and several times another's.
  Duration slow_round_trip = lease / 200;
  Duration max_slow_time = lease / 2;
  Duration slow_server_penalty = 5 * lease;
  // A node's heartbeat is late if its round trip, or its delay beyond the interval, reaches this.
  Duration late_heartbeat_delay = lease / 20;
  // With this round trip, a call that needs a few locks waits as long as for a dead process.
  Duration long_round_trip = lease / 4;
  Duration max_replay_queue_delay = lease / 20;  // See PacedDevice.
  // The silence of the block server after which its standby takes over.
  Duration standby_timeout = std::max<Duration>(lease / 2, std::chrono::seconds(1));
  Duration standby_poll_interval = std::chrono::milliseconds(50);
};

// The part of a lease that its holder may use. 0.9 < 0.95 / 1.05, so the holder's part ends first
// even if its clock is 5% slow and the grantor's is 5% fast.
constexpr Duration apply_drift_margin(Duration lease) { return lease * 9 / 10; }

inline int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace tandemfs
