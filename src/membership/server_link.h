#pragma once

#include <boost/circular_buffer.hpp>

#include "membership/messages.h"
#include "membership/timing.h"
#include "membership/view_tracker.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// One process's connection to the membership service of one lock server. It reconnects
// indefinitely, sends heartbeats and adopts the views that it receives.
//
// A heartbeat is sent only after the previous one was answered. A partition in either direction
// is therefore silence at the server, and two heartbeats of one admission prove a working round
// trip.
class ServerLink {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Returns the fields of the next heartbeat that ServerLink does not set.
    virtual Heartbeat make_heartbeat() = 0;
    // `heartbeat` is the latest that the link has sent.
    virtual void handle_reply(const Heartbeat& heartbeat, const HeartbeatReply& reply) = 0;
    virtual void handle_ticket(ServerLink& /*link*/, const ReplayTicket& /*ticket*/) {}
    virtual void handle_final_heartbeat(const Heartbeat& /*heartbeat*/) {}
    virtual void handle_connect_error(const Error& /*error*/) {}
  };

  // The references must outlive the link.
  ServerLink(Network& network, const ClusterConfig& config, uint32_t server_id, ViewTracker& views,
             Owner& owner);

  // Sends the next heartbeat without waiting for the heartbeat interval.
  void request_heartbeat() { is_heartbeat_requested_.set(); }
  // Sends the owner's state at once if a requested heartbeat would wait for a late reply, or for
  // the end of a stall. Only for a state that asks for no lease.
  void update_delayed_heartbeat();

  // Does nothing while disconnected; the coordinator then issues a new ticket.
  void send_replay_result(const ReplayResult& result);
  // Whether the current connection has had a reply.
  bool is_connected() const { return !round_trips_.empty(); }
  // Of the latest heartbeat reply; initially the time of construction.
  Instant get_reply_time() const { return reply_time_; }
  // The mean of the latest answered heartbeats, because a starved server answers some on time. The
  // peer timeout without a connection.
  Duration get_round_trip() const;
  // Of the latest answered heartbeat, or the age of an unanswered one if that is longer. The peer
  // timeout without a connection.
  Duration get_current_round_trip() const;

 private:
  Task<> maintain_connection();
  Task<> maintain_exit_connection();
  // Returns when the connection fails, or at `deadline`.
  Task<> send_admission_reports(Instant deadline);
  Task<> send_heartbeats();
  void send_heartbeat(uint64_t sequence);
  Task<Error> receive_messages();

  Network& network_;
  const ClusterConfig& config_;
  const MembershipTiming timing_;
  const uint32_t server_id_;
  ViewTracker& views_;
  Owner& owner_;

  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Stream> exit_stream_;  // Of a node. See ExitConnectionHello.
  Heartbeat latest_heartbeat_;
  Instant send_time_ = get_time();  // Of the first heartbeat with the latest sequence.
  Instant reply_time_ = get_time();
  boost::circular_buffer<Duration> round_trips_{3};
  Event is_answered_;
  Event is_heartbeat_requested_;
  TaskScope scope_;
};

}  // namespace tandemfs
