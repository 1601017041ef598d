#pragma once

#include "block/block_client.h"
#include "membership/peer_table.h"

namespace tandemfs {

// A lock server's part in the failover of the block server. It tells the standby for how long the
// owner has been silent and whether the nodes can reach it, and tells `tandemfs status` about the
// standby. See standby_monitor.h.
class StandbyWitness {
 public:
  StandbyWitness(const ClusterConfig& config, PeerTable& peers);

  // Pings through `owner` until that connection fails.
  Task<> watch_owner(BlockClient& owner, uint64_t volume_id);
  // Follows each connection attempt. An owner of another protocol version has not failed.
  void set_version_refused(bool is_refused);
  void answer_query(Peer& peer, const StandbyQuery& query, const HighWaterMark& mark);
  // Whether a standby is configured, and none is able to take over.
  bool is_standby_missing();

 private:
  StandbyQuery get_recent_query();
  bool are_nodes_cut_off();

  const bool expects_standby_;
  const MembershipTiming timing_;
  PeerTable& peers_;
  uint64_t volume_id_ = 0;
  bool is_version_refused_ = false;
  StandbyQuery latest_query_;
  // In PeerTable::get_listening_time, so that a pause of this process is not the owner's silence.
  Duration latest_query_time_{};
  Duration owner_reply_time_ = peers_.get_listening_time();
};

}  // namespace tandemfs
