#pragma once

#include "format/superblock.h"
#include "membership/peer_table.h"
#include "membership/view_record.h"

namespace tandemfs {

// What one lock server's election and coordinator work with during one block-server connection.
struct ServerContext {
  const SharedSettings settings;
  const MembershipTiming timing;
  const uint32_t server_id;
  const uint64_t instance;
  const uint64_t volume_id;
  const uint32_t slot_count;
  const Superblock& superblock;
  BlockClient& array;
  ViewTracker& views;
  PeerTable& peers;
  const bool& is_handing_over;
  const PowerFence& power_fence;
};

// The view record that a new coordinator replaces with its first compare-and-write.
struct Predecessor {
  Bytes block;
  std::optional<ViewRecord> record;  // nullopt if the block is torn or corrupt.
  // No lease that an earlier coordinator has granted, or can still grant after `block` has been
  // replaced, lasts beyond this time.
  Instant lease_horizon;
};

// Polls the view record until this lock server should replace the coordinator. The decision is
// policy only: Predecessor::lease_horizon makes a takeover safe at any time.
class Election {
 public:
  explicit Election(ServerContext& context) : context_(context) {}

  // On success the connection is registered for writing.
  Task<Result<Predecessor>> wait_for_takeover();

  // Whether the error of wait_for_takeover is permanent, because a live coordinator has this
  // server's id (EEXIST) or other settings (EINVAL). Any other error is the array's.
  bool is_refused() const { return is_refused_; }

 private:
  struct Observation;

  Task<Status> poll_record(Observation& observation);
  Status check_compatibility(Observation& observation);
  // Whether the restarted block server serves an older view record than a node knows as durable.
  bool has_lost_durable_record(const Observation& observation);
  // Returns why the coordinator should be replaced, or null.
  const char* find_takeover_reason(const Observation& observation);

  ServerContext& context_;
  bool is_registered_ = false;
  bool is_refused_ = false;
};

}  // namespace tandemfs
