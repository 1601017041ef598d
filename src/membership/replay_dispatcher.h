#pragma once

#include "membership/election.h"

namespace tandemfs {

// Hands the coordinator's replay tickets to node processes and collects their results.
class ReplayDispatcher {
 public:
  explicit ReplayDispatcher(ServerContext& context) : context_(context) {}

  // Waits for a connected node process, gives it `ticket` and waits for the result. Evaluates to
  // the replayer's node id. Fails if the replayer reports an error, disconnects or is silent; it
  // may then still be writing, so the ticket's slot must be fenced before another attempt.
  Task<Result<uint32_t>> dispatch_ticket(ReplayTicket ticket);

  // Has each node process verify and trim its journal under `registration`: those that are
  // connected, and those that connect while `is_node_expected` holds. Waits until all have finished
  // or failed, and for as long as one cannot read its journal or finds that the volume has lost
  // durable writes. Fence the registration's slot afterwards.
  Task<> restore_journals(Registration registration, std::function<bool()> is_node_expected);

  void handle_result(const Peer& sender, const ReplayResult& result);
  // Call after a heartbeat and at each tick.
  void notify_peers_changed() { changes_.notify_all(); }

 private:
  struct Assignment : ListHook {
    ReplayTicket ticket;
    PeerTable::PeerId peer_id = 0;
    std::optional<int> error_code;
  };

  Task<> restore_journal(PeerTable::PeerId peer_id, ReplayTicket ticket);
  std::optional<PeerTable::PeerId> select_replayer();
  Task<Result<uint32_t>> run_assignment(PeerTable::PeerId peer_id, ReplayTicket ticket);
  Task<Status> wait_for_result(const Assignment& assignment);

  ServerContext& context_;
  IntrusiveList<Assignment> assignments_;
  // For each node id, the listening time until which other replayers are preferred.
  std::array<Duration, kMaxNodeCount> penalty_ends_{};
  WaitQueue changes_;
};

}  // namespace tandemfs
