#include "membership/slowness_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandemfs {
namespace {

using Seconds = std::chrono::duration<double>;

// A lower rate saturates no machine. Virtual ones behind a tunnel reached 8,000 to 25,000.
constexpr double kMinSaturatingMessageRate = 5000;
// With three servers, the other two serve more than all three if one has less of their capacity.
constexpr double kMinUsefulCapacityShare = 2.0 / 3;
// One late reply is reported for 0.3 leases, so two would suffice for max_slow_time.
constexpr int64_t kMinSlowReplyCount = 3;

}  // namespace

bool SlownessMonitor::should_stand_aside(uint64_t message_count) {
  const Duration now = peers_.get_listening_time();
  const Duration elapsed = now - totals_.time;
  totals_ = {now, message_count, totals_.tick_count + 1,
             totals_.slow_reply_count + count_slow_replies()};
  slow_time_ = std::clamp(slow_time_ + (is_reported_slow() ? elapsed : -elapsed), Duration::zero(),
                          timing_.max_slow_time);
  if (totals_.slow_reply_count - onset_.slow_reply_count < kMinSlowReplyCount) {
    slow_time_ = std::min(slow_time_, timing_.max_slow_time - timing_.tick_interval);
  }
  // The reports have taken two such round trips, and the hand-over takes another.
  if (elapsed > Duration::zero() && is_reported_slow(timing_.long_round_trip)) {
    slow_time_ = timing_.max_slow_time;
  }
  if (slow_time_ == timing_.max_slow_time && is_saturated()) {
    slow_time_ = Duration::zero();
  }
  if (slow_time_ == timing_.max_slow_time) {
    if (now >= return_time_) {
      spdlog::info(
          "lock server {} served {:.0f} messages a second while it was slow and {:.0f} before; its "
          "timers were {} ms late",
          server_id_, get_message_rate(), previous_message_rate_,
          to_milliseconds(get_tick_delay()));
    }
    return_time_ = now + timing_.slow_server_penalty;
  } else if (slow_time_ == Duration::zero() && now > onset_.time) {
    const double weight = std::min(Seconds(now - onset_.time) / timing_.lease, 1.0);
    previous_message_rate_ += weight * (get_message_rate() - previous_message_rate_);
    onset_ = totals_;
  }
  return now < return_time_ && peers_.has_responsive_successor();
}

int64_t SlownessMonitor::count_slow_replies() {
  return std::ranges::count_if(peers_.get_peers(), [this](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_node() && peer.heartbeat_time > totals_.time &&
           Duration(peer.heartbeat.previous_round_trip_ns) > timing_.slow_round_trip;
  });
}

double SlownessMonitor::get_message_rate() const {
  return static_cast<double>(totals_.message_count - onset_.message_count) /
         Seconds(totals_.time - onset_.time).count();
}

Duration SlownessMonitor::get_tick_delay() const {
  return (totals_.time - onset_.time) / (totals_.tick_count - onset_.tick_count) -
         timing_.tick_interval;
}

// A closed loop queues at the weakest of the servers, however small the difference is. That one
// still runs on time and serves as many messages as before, so its load would saturate the others.
bool SlownessMonitor::is_saturated() const {
  return get_tick_delay() < timing_.slow_round_trip / 2 &&
         get_message_rate() >=
             std::max(kMinSaturatingMessageRate, kMinUsefulCapacityShare * previous_message_rate_);
}

bool SlownessMonitor::is_reported_slow(Duration min_round_trip) {
  int balance = 0;
  for (const auto& [peer_id, peer] : peers_.get_peers()) {
    // A report lasts until the next is due. A node waits peer_timeout for a slow server's reply.
    if (peer.is_node() &&
        peers_.has_heartbeat_within(peer, timing_.peer_timeout + timing_.heartbeat_interval)) {
      const bool is_slow = (peer.heartbeat.slow_server_mask & get_server_bit(server_id_)) != 0 &&
                           peer.get_sustained_round_trip() >= min_round_trip;
      balance += is_slow ? 1 : -1;
    }
  }
  return balance > 0;
}

}  // namespace tandemfs
