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

  // Has each connected process of `node_ids` trim its own journal under `registration`, and waits
  // until all have finished or failed. Fence the registration's slot afterwards.
  Task<> trim_journals(std::vector<uint32_t> node_ids, Registration registration);

  void handle_result(const ReplayResult& result);
  // Call after a heartbeat and at each tick.
  void notify_peers_changed() { changes_.notify_all(); }

 private:
  struct Assignment : ListHook {
    ReplayTicket ticket;
    PeerTable::PeerId peer_id = 0;
    std::optional<int> error_code;
  };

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
