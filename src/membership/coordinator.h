#pragma once

#include "membership/lock_server_monitor.h"
#include "membership/node_manager.h"

namespace tandemfs {

// One term of a lock server as the coordinator, from its attempt to replace `predecessor` until a
// write of the view record fails. Its state is rebuilt from that record in each term.
class Coordinator {
 public:
  Coordinator(ServerContext& context, const Predecessor& predecessor);

  // Evaluates to success if another lock server is the coordinator, or to the array's error.
  Task<Status> run_term();

  // Acts on the peer's latest heartbeat and returns the reply.
  HeartbeatReply handle_heartbeat(Peer& peer);
  void handle_replay_result(const Peer& sender, const ReplayResult& result) {
    dispatcher_.handle_result(sender, result);
  }
  void handle_tick();

  // Invites the other lock servers to take over, and continues the term until one does. Returns
  // whether the record has the invitation yet.
  bool resign();
  bool is_resignation_durable() const {
    return publisher_.get_durable_record() && publisher_.get_durable_record()->has_resigned != 0;
  }
  bool has_lease() const { return publisher_.has_lease(); }
  Instant get_write_start_time() const { return publisher_.get_write_start_time(); }

  std::optional<Duration> get_remaining_lease(const Peer& peer) {
    return is_node_of_volume(peer) ? nodes_.get_remaining_lease(peer.heartbeat) : std::nullopt;
  }

 private:
  Task<> flush_views();
  // The version that the lock servers should save, or zeros.
  RecordVersion get_next_mark();
  void count_id_conflicts(const Peer& peer);
  HeartbeatOutcome find_refusal(const Peer& peer) const;
  bool is_node_of_volume(const Peer& peer) const {
    return peer.is_node() && peer.heartbeat.id < context_.slot_count;
  }

  ServerContext& context_;
  ViewPublisher publisher_;
  LockServerMonitor lock_servers_;
  ReplayDispatcher dispatcher_;
  NodeManager nodes_;
};

}  // namespace tandemfs
