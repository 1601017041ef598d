#pragma once

#include "membership/heartbeat_confirmation.h"
#include "membership/power_fencer.h"
#include "membership/recovery_history.h"
#include "membership/replay_dispatcher.h"
#include "membership/view_publisher.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// The coordinator's state machine for nodes: leases, admission, departure and recovery.
class NodeManager {
 public:
  // Empties the draft's node table unless `predecessor` is an intact record of this boot.
  NodeManager(ServerContext& context, ViewPublisher& publisher, ReplayDispatcher& dispatcher,
              const Predecessor& predecessor);

  // Both require a compatible heartbeat whose node id is below the slot count.
  void handle_heartbeat(const Heartbeat& heartbeat);
  HeartbeatReply make_reply(const Heartbeat& heartbeat);

  // Returns nullopt unless the sender of `heartbeat` is admitted.
  std::optional<Duration> get_remaining_lease(const Heartbeat& heartbeat);

  // Applies the lock servers' latest reports of their marks.
  void check_marks();
  // False until only the marks delay the first admission of this boot. A node may refuse the image
  // until then, and a mark of this image would make the lock servers refuse the current one.
  bool may_advance_marks();
  // Starts whatever is due by now.
  void check_deadlines();

 private:
  // Times are those of the ListeningClock.
  struct Slot {
    // A transition is in progress, and no lease is granted.
    bool is_busy = false;
    // The latest admission has been fenced within its lease, because the volume is an older copy.
    bool is_fenced = false;
    // No lease for this node id lasts beyond this time.
    Duration lease_end{};
    // No lease is granted before this write, because an earlier one may list the node as silent.
    uint64_t min_write_count = 0;
    HeartbeatConfirmation confirmation;
    // The join token of an admission from before the block server's restart.
    std::optional<uint32_t> stale_join_token;
    Duration reclaim_pause_end{};
    // The latest answer of the block server about a failed node that no lock server has a
    // connection to.
    bool has_array_connection = false;
    // A rejoining node keeps its file locks until the earlier of these. Heartbeats renew the first.
    // The second applies only once the servers have been available for a lease.
    Duration rejoin_deadline{};
    Duration final_rejoin_deadline{};
    // NodeEntry::retains_file_locks is cleared at this time, or once the node has ended.
    Duration file_lock_retention_end{};
    bool has_ended = false;  // It has been powered off or unmounted since its latest admission.
  };

  void inherit_leases(const Predecessor& predecessor);
  void extend_lease(const Heartbeat& heartbeat);
  void update_silent_nodes();
  // Answers the node's latest heartbeat again after the next write.
  Task<> repeat_reply(uint32_t node_id);
  void void_admissions(const Predecessor& predecessor);
  // Whether the sender of `heartbeat` is the process whose file locks its rejoining slot holds.
  bool has_reserved_file_locks(const Heartbeat& heartbeat) const;
  bool has_abandoned_with_file_locks(const Heartbeat& heartbeat) const;
  // Whether the process of the slot's last admission has asked to keep its file locks.
  bool may_keep_file_locks(uint32_t node_id);
  // Whether the block server and the lock servers of the view allow a node to rejoin.
  bool are_servers_available();
  bool has_missed_rejoin_deadline(const Slot& slot, Duration now) const;
  bool may_admit(const Heartbeat& heartbeat) const;
  // Whether a process that the election had not heard from knows a later state of the volume.
  bool has_lost_durable_record();
  bool may_renew_lease(uint32_t node_id);
  void start_transition(uint32_t node_id, Task<> transition);
  Task<> run_transition(uint32_t node_id, Task<> transition);
  void admit_waiting_nodes();

  Task<> admit_node(Heartbeat heartbeat);
  Task<> remove_node(uint32_t node_id);
  Task<> recover_node(uint32_t node_id, std::string reason);
  // Makes a node absent that holds only file locks. It must then reclaim each of them.
  Task<> release_file_locks(uint32_t node_id);
  // `reason` is null if no node has lost its admission.
  Task<> recover_volume(const char* reason);
  Task<> restore_journals();
  Task<> power_fence_node(uint32_t node_id);
  Task<> power_fence_former_members();
  // Evaluates to the id of the replayer.
  Task<uint32_t> replay_until_complete(std::optional<uint32_t> node_id);
  Task<Registration> fence_slot(uint32_t slot);

  std::string describe_lease_expiry(uint32_t node_id);
  bool has_node_ended(uint32_t node_id);
  void update_file_lock_retention(uint32_t node_id, Duration now);
  void restart_reclaim_pause(uint32_t node_id);
  Task<> poll_array_connections();
  void update_reclaim_pause(uint32_t node_id, Duration now);
  Duration get_listening_time() { return context_.peers.get_listening_time(); }

  ServerContext& context_;
  ViewPublisher& publisher_;
  ReplayDispatcher& dispatcher_;
  ViewRecord& draft_;
  std::array<Slot, kMaxNodeCount> slots_;
  bool has_lost_mark_ = false;
  std::optional<Instant> full_replay_end_time_;
  Duration last_server_fault_time_ = get_listening_time();
  PowerFencer power_fencer_{context_, publisher_};
  RecoveryHistory history_;
  TaskScope scope_;
};

}  // namespace tandemfs
