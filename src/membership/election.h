#pragma once

#include "membership/server_context.h"

namespace tandemfs {

// The view record that a new coordinator replaces with its first compare-and-write.
struct Predecessor {
  Bytes block;
  std::optional<ViewRecord> record;  // nullopt if the block is torn or corrupt.
  // `record`, or else the result of salvage_view_record.
  ViewRecord salvaged_record;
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
  // Whether the lock servers' marks permit a write of the view record. Reports it if they do not.
  bool check_marks(const Observation& observation);
  // Returns why the coordinator should be replaced, or null.
  const char* find_takeover_reason(const Observation& observation);
  // Call it for each poll with a takeover reason. A fitter candidate stands first, if it does so
  // within MembershipTiming::rival_precedence.
  bool should_defer_to_rival(Observation& observation);

  ServerContext& context_;
  // Until then the first write of a boot waits for all voters, because only a minority of them may
  // have run to the end of the previous boot.
  const Instant report_deadline_ = get_time() + context_.timing.peer_timeout;
  // Read once for each poll, so that a pause of this process or of the array does not count as the
  // coordinator's silence.
  ListeningClock clock_{context_.timing.max_listening_gap};
  // Since when the coordinator has resigned or is less fit than this server, in the listening time
  // of the peers, by which their leases expire. It outlasts a compare-and-write that has failed.
  std::optional<Duration> challenge_start_time_;
  bool is_registered_ = false;
  bool is_refused_ = false;
};

}  // namespace tandemfs
