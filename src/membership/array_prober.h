#pragma once

#include <boost/scope_exit.hpp>

#include "block/block_client.h"
#include "membership/timing.h"

namespace tandemfs {

// Measures a lock server's round trip to the block server. The coordinator and the candidates all
// use pings, so that a disk that writes slowly does not make the readers look fitter.
class ArrayProber {
 public:
  // Returns when `array` has failed. Cancel it before `array` is destroyed.
  Task<> send_pings(BlockClient& array, MembershipTiming timing) {
    BOOST_SCOPE_EXIT_ALL(this) { round_trip_ = Duration::max(); };
    round_trip_ = Duration::zero();
    peaks_ = {};
    Instant due_time = get_time();
    Instant window_end = due_time + timing.round_trip_window;
    for (ping_time_ = get_time(); co_await array.confirm_registration(); ping_time_ = get_time()) {
      const Instant now = get_time();
      round_trip_ = now - *ping_time_;
      if (now >= window_end) {
        peaks_ = {Duration::zero(), peaks_.front()};
        window_end = now + timing.round_trip_window;
      }
      peaks_.front() = std::max(peaks_.front(), now - due_time);
      due_time = std::max(now, *std::exchange(ping_time_, std::nullopt) + timing.record_interval);
      co_await sleep_until(due_time);
    }
  }

  // At least the age of an unanswered ping. Duration::max() without a connection.
  Duration get_round_trip() const {
    return ping_time_ ? std::max(round_trip_, get_time() - *ping_time_) : round_trip_;
  }

  // The longest of the last one or two windows. It includes a stall of this process before a ping.
  Duration get_peak_round_trip() const {
    return std::max(get_round_trip(), std::ranges::max(peaks_));
  }

 private:
  std::array<Duration, 2> peaks_{};  // Of the current window, and of the previous one.
  Duration round_trip_ = Duration::max();
  std::optional<Instant> ping_time_;
};

}  // namespace tandemfs
