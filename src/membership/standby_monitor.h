#pragma once

// Decides when a standby block server takes over. This is policy only: the fence and the owner
// record (block/storage/volume_ownership.h) make a takeover safe at any time.
//
// The two hosts never contact each other. The owner has failed if, for standby_timeout, the view
// record on the device has not changed and a majority of the lock servers has had no answer from
// it. That majority reaches this host, and suffices to admit nodes afterwards. It has also failed
// if such a majority reports an OwnerFault, and this host's own access to the device shows that the
// fault is not the array's. See journal/standby.md.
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
  uint64_t owner_probe = 0;               // See kOwnerProbeOffset.
  bool is_owner_local = false;            // The owner is an earlier process of this host.

  bool needs_fence() const { return !owner.is_released() && !is_owner_local; }
};

enum class TakeoverCause : uint8_t {
  kReleased,
  kSilentOwner,
  kUnreachableOwner,
  kUnwritableOwner,
  kSlowOwner,
};

class StandbyMonitor {
 public:
  // `address` is where this host would serve. `read_volume` is called for each poll, and
  // `probe_writes` only for a volume that the lock servers have confirmed. Both block.
  StandbyMonitor(Network& network, ClusterConfig config, const Endpoint& address,
                 std::function<Result<SharedVolumeState>()> read_volume,
                 std::function<Status(Durability)> probe_writes);

  Task<TakeoverCause> wait_for_takeover();
  // The lock servers show `error` until the owner serves again.
  void report_failed_takeover(const Error& error) { takeover_error_ = error.to_string(); }

 private:
  struct TimedReport : StandbyReport {
    Instant query_time = Instant::min();
    Instant delay_time = Instant::min();  // Of the latest late answer.
  };

  Task<> poll_lock_server(uint32_t server_id);
  void track_progress(const SharedVolumeState& state);
  ServerMask get_voters(const SharedVolumeState& state) const;
  // The lock servers whose recent report shows a silence of at least `min_silence`.
  ServerMask select_witnesses(Duration min_silence) const;
  // Those whose recent report shows a fault that this host's observations confirm.
  ServerMask select_witnesses_of_fault() const;
  bool is_fault_confirmed(const TimedReport& report) const;
  std::optional<TakeoverCause> find_takeover_cause(const SharedVolumeState& state);
  // Returns whether the device has made a write durable without a stall.
  bool probe_durable_writes();
  // The result of a recent probe, as an obstacle.
  std::string find_write_obstacle();
  // Whether the lock servers use an earlier incarnation than the device has, and are not just
  // waiting for the end of a restore in place.
  bool is_restored_copy(const SharedVolumeState& state) const;
  // Empty if a takeover is possible.
  std::string find_obstacle(const SharedVolumeState& state) const;
  Duration get_max_delay() const { return timing_.standby_timeout / 16; }
  void publish_obstacle(const std::string& obstacle);

  Network& network_;
  const ClusterConfig config_;
  MembershipTiming
      timing_;  // Follows the lease in the view record, because a standby outlasts a change.
  const std::function<Result<SharedVolumeState>()> read_volume_;
  const std::function<Status(Durability)> probe_writes_;
  StandbyQuery query_;
  std::vector<TimedReport> reports_;  // By lock-server id.
  std::optional<SharedVolumeState> previous_state_;
  Instant previous_poll_time_ = get_time();
  Instant earliest_takeover_time_{};
  Instant progress_time_{};  // Of the latest sign that the owner serves the coordinator.
  // The latest time at which the device has delayed a poll by get_max_delay, and by half the
  // timeout.
  Instant delay_time_ = Instant::min();
  Instant stall_time_ = Instant::min();
  Instant owner_write_time_ = Instant::min();  // Of the latest change of owner_probe.
  Instant next_probe_time_ = Instant::min();
  // That of the device while the mark of an earlier incarnation has advanced.
  std::optional<uint64_t> copy_incarnation_;
  Status probe_status_;
  std::string takeover_error_;
  TaskScope scope_;
};

// Returns what the lock server at `endpoint` has recently received from a standby. Has no timeout.
Task<Result<StandbyQuery>> query_standby(Network& network, Endpoint endpoint);

}  // namespace tandemfs
