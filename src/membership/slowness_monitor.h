#pragma once

#include "membership/peer_table.h"

namespace tandemfs {

// Decides whether a lock server leaves its shards and the coordinator's role to the others, because
// most nodes find it much slower than those. This is policy only. See
// journal/faults-at-the-peak.md.
class SlownessMonitor {
 public:
  SlownessMonitor(PeerTable& peers, const MembershipTiming& timing, uint32_t server_id)
      : peers_(peers), timing_(timing), server_id_(server_id) {}

  // Call it for each tick.
  bool should_stand_aside();

 private:
  bool is_reported_slow();

  PeerTable& peers_;
  const MembershipTiming timing_;
  const uint32_t server_id_;
  // All in PeerTable::get_listening_time.
  Duration previous_time_ = peers_.get_listening_time();
  Duration slow_time_{};  // Rises while the server is reported slow, and otherwise falls.
  Duration return_time_{};
};

}  // namespace tandemfs
