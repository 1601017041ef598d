#include "membership/block_host_prober.h"

namespace tandemfs {

BlockHostProber::BlockHostProber(Network& network, const ClusterConfig& config)
    : network_(network), timing_{config.lease} {
  if (config.second_block_server) {
    scope_.spawn(probe_host(config.block_server, refusal_times_[0]));
    scope_.spawn(probe_host(*config.second_block_server, refusal_times_[1]));
  }
}

bool BlockHostProber::reaches_standby_host() const {
  const Instant oldest_time = get_time() - timing_.standby_timeout;
  return (refusal_times_[0] > oldest_time) != (refusal_times_[1] > oldest_time);
}

Duration BlockHostProber::get_owner_silence() {
  const Duration now = clock_.get_elapsed();
  if (!reaches_standby_host()) {
    silence_start_time_ = now;
  }
  return now - silence_start_time_;
}

Task<> BlockHostProber::probe_host(Endpoint endpoint, Instant& refusal_time) {
  for (;; co_await sleep_for(timing_.standby_timeout / 2)) {
    const Instant start_time = get_time();
    const auto client = co_await BlockClient::connect(network_, endpoint, timing_.standby_timeout);
    const int error_code = client ? 0 : client.error().code;
    // A refusal takes one round trip, and a handshake about five. After a slower refusal, that host
    // would seem silent too once it serves.
    const bool is_timely = get_time() - start_time <= timing_.standby_timeout / 8;
    refusal_time = error_code == ECONNREFUSED && is_timely ? get_time() : Instant::min();
    // An owner of another protocol version or with another key has not failed.
    if (error_code == EPROTONOSUPPORT || error_code == EACCES) {
      silence_start_time_ = clock_.get_elapsed();
    }
    while (client && co_await (*client)->confirm_registration()) {
      silence_start_time_ = clock_.get_elapsed();
      co_await sleep_for(timing_.standby_timeout / 5);
    }
  }
}

}  // namespace tandemfs
