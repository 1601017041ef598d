#pragma once

#include "membership/peer_table.h"

namespace tandemfs {

// Decides whether a lock server leaves its shards and the coordinator's role to the others, because
// most nodes find it much slower than those, and not merely for its load. This is policy only. See
// journal/faults-at-the-peak.md and journal/bugs/451-handover-under-saturation.md.
class SlownessMonitor {
 public:
  SlownessMonitor(PeerTable& peers, const MembershipTiming& timing, uint32_t server_id)
      : peers_(peers), timing_(timing), server_id_(server_id) {}

  // Call it for each tick, with the number of lock messages that the server has received so far.
  bool should_stand_aside(uint64_t message_count);

 private:
  struct Totals {
    Duration time{};
    uint64_t message_count = 0;
    int64_t tick_count = 0;
    int64_t slow_reply_count = 0;
  };

  // Whether most nodes report that, and have had a round trip of `min_round_trip` twice in a row.
  bool is_reported_slow(Duration min_round_trip = Duration::zero());
  // Of the nodes' heartbeats since the last tick, those that report a slow round trip.
  int64_t count_slow_replies();
  // These are of the time since `onset_`.
  double get_message_rate() const;
  Duration get_tick_delay() const;  // The mean.
  bool is_saturated() const;

  PeerTable& peers_;
  const MembershipTiming timing_;
  const uint32_t server_id_;
  // All in PeerTable::get_listening_time.
  Totals totals_{peers_.get_listening_time()};
  Totals onset_ = totals_;  // At the last tick at which slow_time_ was zero.
  Duration slow_time_{};    // Rises while the server is reported slow, and otherwise falls.
  Duration return_time_{};
  double previous_message_rate_ = 0;  // A moving average up to `onset_`, for each second.
};

}  // namespace tandemfs
