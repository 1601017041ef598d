#include "membership/slowness_monitor.h"

#include <algorithm>
#include <utility>

namespace tandemfs {

bool SlownessMonitor::should_stand_aside() {
  const Duration now = peers_.get_listening_time();
  const Duration elapsed = now - std::exchange(previous_time_, now);
  slow_time_ = std::clamp(slow_time_ + (is_reported_slow() ? elapsed : -elapsed), Duration::zero(),
                          timing_.max_slow_time);
  if (slow_time_ == timing_.max_slow_time) {
    return_time_ = now + timing_.slow_server_penalty;
  }
  return now < return_time_ && peers_.has_responsive_successor();
}

bool SlownessMonitor::is_reported_slow() {
  const auto report_count = std::ranges::count_if(peers_.get_peers(), [this](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_node() && (peer.heartbeat.slow_server_mask & get_server_bit(server_id_)) != 0 &&
           peers_.has_heartbeat_within(peer, timing_.recent_heartbeat_age);
  });
  return std::cmp_greater(2 * report_count, peers_.count_responsive_nodes());
}

}  // namespace tandemfs
