#pragma once

#include "membership/peer_table.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// A node's test of its paths to the two hosts of the block server, for StandbyWitness. It has
// connections of its own, so that neither the node's queued requests nor a rejoin count as silence.
class BlockHostProber {
 public:
  // Does nothing unless `config` has two addresses of a block server.
  BlockHostProber(Network& network, const ClusterConfig& config);

  // Whether exactly one host refuses connections, as a standby does.
  bool reaches_standby_host() const;
  // For how long that has held without an answer from the other host.
  Duration get_owner_silence();

 private:
  Task<> probe_host(Endpoint endpoint, Instant& refusal_time);

  Network& network_;
  const MembershipTiming timing_;
  ListeningClock clock_{timing_.standby_timeout / 4};
  Duration silence_start_time_{};  // By clock_.
  std::array<Instant, 2> refusal_times_{Instant::min(), Instant::min()};
  TaskScope scope_;
};

}  // namespace tandemfs
