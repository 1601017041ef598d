#pragma once

// Decides when a standby block server takes over. This is policy only: the fence and the owner
// record (block/storage/volume_ownership.h) make a takeover safe at any time.
//
// The two hosts never contact each other. The owner has failed if, for standby_timeout, the view
// record on the device has not changed and a majority of the lock servers has had no answer from
// it. That majority reaches this host, and suffices to admit nodes afterwards. It has also failed
// if such a majority reports that most nodes reach this host and not the owner. See
// journal/standby.md.
//
// A volume that needs no fence has the same obstacles: only the lock servers can tell it from a
// copy.

#include <functional>

#include "block/storage/owner_record.h"
#include "membership/timing.h"
#include "membership/view_record.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// What a standby reads from the device.
struct SharedVolumeState {
  OwnerRecord owner;
  uint64_t volume_id = 0;
  uint64_t incarnation = 0;
  std::optional<ViewRecord> view_record;  // nullopt if it is torn or corrupt.
  uint64_t replay_progress = 0;           // See kReplayProgressOffset.
  bool is_owner_local = false;            // The owner is an earlier process of this host.

  bool needs_fence() const { return !owner.is_released() && !is_owner_local; }
};

enum class TakeoverCause : uint8_t { kReleased, kSilentOwner, kUnreachableOwner };

class StandbyMonitor {
 public:
  // `read_volume` is called for each poll. `address` is where this host would serve.
  StandbyMonitor(Network& network, ClusterConfig config, const Endpoint& address,
                 std::function<Result<SharedVolumeState>()> read_volume);

  Task<TakeoverCause> wait_for_takeover();
  // The lock servers show `error` until the owner serves again.
  void report_failed_takeover(const Error& error) { takeover_error_ = error.to_string(); }

 private:
  struct TimedReport : StandbyReport {
    Instant query_time = Instant::min();
  };

  Task<> poll_lock_server(uint32_t server_id);
  void track_progress(const SharedVolumeState& state);
  ServerMask get_voters(const SharedVolumeState& state) const;
  // The lock servers whose recent report shows a silence of at least `min_silence`.
  ServerMask select_witnesses(Duration min_silence) const;
  // Those whose recent report shows that most nodes cannot reach the owner.
  ServerMask select_witnesses_of_cut_off_nodes() const;
  // Empty if a takeover is possible.
  std::string find_obstacle(const SharedVolumeState& state) const;
  void publish_obstacle(const std::string& obstacle);

  Network& network_;
  const ClusterConfig config_;
  const MembershipTiming timing_;
  const std::function<Result<SharedVolumeState>()> read_volume_;
  StandbyQuery query_;
  std::vector<TimedReport> reports_;  // By lock-server id.
  std::optional<SharedVolumeState> previous_state_;
  Instant previous_poll_time_ = get_time();
  Instant earliest_takeover_time_{};
  Instant progress_time_{};  // Of the latest sign that the owner serves the coordinator.
  std::string takeover_error_;
  TaskScope scope_;
};

// Returns what the lock server at `endpoint` has recently received from a standby. Has no timeout.
Task<Result<StandbyQuery>> query_standby(Network& network, Endpoint endpoint);

}  // namespace tandemfs
