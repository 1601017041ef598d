#pragma once

#include "block/block_client.h"
#include "membership/peer_table.h"

namespace tandemfs {

// For how long an OwnerFault other than kUnreachableForMostNodes lasts before it is reported.
inline Duration get_partial_fault_timeout(const MembershipTiming& timing) {
  return 5 * timing.standby_timeout;
}

// A lock server's part in the failover of the block server. It tells the standby for how long the
// owner has been silent and whether it has an OwnerFault, and tells `tandemfs status` about the
// standby. See standby_monitor.h.
//
// The cause of a partial fault may be common to both hosts. After a failover, such a fault is
// therefore reported only once the new owner has been free of faults for the hold-down time.
class StandbyWitness {
 public:
  StandbyWitness(const ClusterConfig& config, PeerTable& peers);

  // Pings through `owner` until that connection fails.
  Task<> watch_owner(BlockClient& owner, uint64_t volume_id);
  // Follows each connection attempt. An owner of another protocol version has not failed.
  void set_version_refused(bool is_refused);
  // Call it for each tick. `term_age` is this server's Heartbeat::term_age_ns.
  void update_fault(const HighWaterMark& mark, Duration term_age);
  void answer_query(Peer& peer, const StandbyQuery& query, const HighWaterMark& mark);
  // Whether a standby is configured, and none is able to take over.
  bool is_standby_missing();

 private:
  StandbyQuery get_recent_query();
  bool has_recent_term(Duration local_term_age);
  OwnerFault find_unreachability(Duration now);
  OwnerFault find_fault(Duration now);

  const bool expects_standby_;
  const MembershipTiming timing_;
  PeerTable& peers_;
  uint64_t volume_id_ = 0;
  uint64_t owner_boot_id_ = 0;
  std::optional<Endpoint> owner_endpoint_;
  bool is_version_refused_ = false;
  StandbyQuery latest_query_;
  HighWaterMark mark_;
  OwnerFault fault_ = OwnerFault::kNone;
  // In PeerTable::get_listening_time, so that a pause of this process is not the owner's silence.
  Duration latest_query_time_{};
  Duration owner_reply_time_ = peers_.get_listening_time();
  Duration owner_start_time_{};  // When this server first reached the owner's boot.
  Duration write_stall_start_time_{};
  std::optional<Duration> slowness_start_time_;
  Duration hold_down_end_time_{};
};

}  // namespace tandemfs
