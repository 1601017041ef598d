#pragma once

#include <functional>

#include "membership/member_report.h"
#include "membership/messages.h"
#include "membership/view_tracker.h"

namespace tandemfs {

// Replays the journal of node `slot`, or all journals if `slot` is nullopt, on a connection that
// is registered for this replay alone.
using ReplayFunction = std::function<Task<Status>(BlockDevice&, std::optional<uint32_t> slot)>;

// Prepares this node's own journal for the replay of all journals: verifies and shortens it.
// Fails with EUCLEAN if durable records are lost.
using RestoreFunction = std::function<Task<Status>(BlockDevice&)>;

// Exports node.is_admitted as 0. A process has no client until it has read the volume, and the
// callers of the mounts that it has inherited wait meanwhile.
void initialize_admission_gauge();

// A node process's link to the coordinator. It outlives the node's admissions, and replays
// journals on the coordinator's request whether or not the node is currently admitted.
class MembershipClient {
 public:
  static std::unique_ptr<MembershipClient> create(Network& network, ClusterConfig config,
                                                  uint32_t node_id, ReplayFunction replay,
                                                  RestoreFunction restore,
                                                  uint64_t incarnation = 0);
  virtual ~MembershipClient() = default;

  // Abandons the previous admission, under which the caller must already have stopped answering,
  // and waits for a new one. On return the node's journal has been replayed and the tracked view
  // contains the admission. Retries while servers are unreachable. Fails only for a permanent
  // refusal: EACCES for a wrong key, EEXIST if a live process has this node id, EINVAL for a
  // configuration that differs from the coordinator's, ESTALE if the volume has been restored.
  virtual Task<Result<Registration>> join() = 0;
  // After an abandonment with file locks and a join: whether no view since the previous admission
  // has shown the node absent, so that none of its file locks can have been reassigned.
  virtual bool has_kept_file_locks() const = 0;
  // Each file lock of the node is held under the current admission, or is known to be lost.
  virtual void report_reclaimed_file_locks() = 0;

  // Abandons the admission, under which the caller must already have stopped answering, so that
  // the coordinator recovers the node without a lease wait. It logs `reason`.
  virtual void abandon(std::string_view reason, bool holds_file_locks) = 0;

  // While this is true, the exit of the process does not show that the node has ended.
  virtual void set_expects_successor(bool expects_successor) = 0;

  // Abandons the admission after the caller has closed its journal and stopped answering, so
  // that its locks are reassigned without a lease wait or a replay.
  virtual Task<> leave() = 0;

  // Whether no lock of the current admission can have been reassigned by now.
  virtual bool has_lease() const = 0;
  // When has_lease becomes false unless the lease is renewed.
  virtual Instant get_lease_end() const = 0;
  // Never returns if the admission has ended; watch the view for that.
  virtual Task<> wait_for_lease() = 0;

  // Until this time by the node's clock, no lock of the current admission is reassigned while the
  // node can run, whatever the servers' clocks do. It is Instant::min() without an admission, and
  // with ClockMode::kStoppable unless the coordinator has a power fence.
  virtual Instant get_trusted_lease_end() const = 0;
  // The shortest round trip to a lock server, if the coordinator has just found this node later
  // than most others. Otherwise zero.
  virtual Duration get_slow_round_trip() const = 0;
  // For `status`: a call has waited from `start_time` until now for a ping.
  virtual void record_ping_wait(Instant start_time) = 0;
  // The same for a request during which the kernel runs no other rename of that mount.
  virtual void record_serial_section(size_t mount_index, Instant start_time) = 0;
  // For `status`: the age of the node's oldest call, other than a wait for a file lock or a watch.
  virtual void report_oldest_call_age(Duration age) = 0;

  // Each heartbeat reports the result of `get_round_trip`, for the choice of a replayer. It is
  // that of the node's connection to the block server, or Duration::max() if it has none.
  virtual void set_array_probe(std::function<Duration()> get_round_trip) = 0;

  // Makes `geometry` visible in the status of the lock servers.
  virtual void report_geometry(KnownGeometry geometry) = 0;

  // The node's share, which the caller maintains and each heartbeat reports.
  virtual RetainedSpace& get_local_retained_space() = 0;
  // The sum of all members' shares. It lags by two heartbeat intervals.
  virtual RetainedSpace get_total_retained_space() const = 0;

  // Reports `inherited_version` of the view record as durable, so that the lock servers refuse an
  // older image. `on_advance` gets each later version. Call this directly after create.
  virtual void track_durable_record(RecordVersion inherited_version,
                                    std::function<void(RecordVersion)> on_advance) = 0;

  // Continues as the process that had `inherited_identity`, and abandons its admission, so that the
  // coordinator does not wait for its lease. That process must have exited, and nothing on its
  // machine may rely on its lease. has_kept_file_locks then refers to its locks. `on_change` gets
  // each identity before any heartbeat has it. Call this directly after create.
  virtual void track_identity(const std::optional<NodeIdentity>& inherited_identity,
                              std::function<void(const NodeIdentity&)> on_change) = 0;

  virtual ViewTracker& get_view_tracker() = 0;
};

}  // namespace tandemfs
