#pragma once

#include "membership/mark_store.h"
#include "membership/peer_table.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// Keeps the final heartbeats of a PeerTable across restarts of its lock server, so that the power
// fence spares a node that has stopped or restarted, and finds one that a restored volume omits.
class FinalHeartbeatKeeper {
 public:
  FinalHeartbeatKeeper(MarkStore& store, PeerTable& peers, const MembershipTiming& timing);

  // Returns once the saved heartbeats are in the table, which is then saved after each change.
  Task<> restore_heartbeats();
  bool has_unsaved_heartbeats() const {
    return scope_.get_task_count() > 0 && (peers_.has_new_final_heartbeat.is_set() || is_saving_);
  }

 private:
  Task<> save_heartbeats();

  MarkStore& store_;
  PeerTable& peers_;
  const Duration retry_interval_;
  bool is_saving_ = false;
  TaskScope scope_;
};

}  // namespace tandemfs
