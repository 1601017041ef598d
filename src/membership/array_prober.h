#pragma once

#include <boost/scope_exit.hpp>

#include "block/block_client.h"

namespace tandemfs {

// Measures a lock server's round trip to the block server. The coordinator and the candidates all
// use pings, so that a disk that writes slowly does not make the readers look fitter.
class ArrayProber {
 public:
  // Returns when `array` has failed. Cancel it before `array` is destroyed.
  Task<> send_pings(BlockClient& array, Duration interval) {
    BOOST_SCOPE_EXIT_ALL(this) { round_trip_ = Duration::max(); };
    round_trip_ = Duration::zero();
    for (ping_time_ = get_time(); co_await array.confirm_registration(); ping_time_ = get_time()) {
      round_trip_ = get_time() - *ping_time_;
      co_await sleep_until(*std::exchange(ping_time_, std::nullopt) + interval);
    }
  }

  // At least the age of an unanswered ping. Duration::max() without a connection.
  Duration get_round_trip() const {
    return ping_time_ ? std::max(round_trip_, get_time() - *ping_time_) : round_trip_;
  }

 private:
  Duration round_trip_ = Duration::max();
  std::optional<Instant> ping_time_;
};

}  // namespace tandemfs
