#pragma once

// A node's connection to one lock-server process, which it re-establishes for as long as the link
// exists. Silence is measured in ping intervals that this process has itself seen elapse, so a
// pause of any length counts as at most one.

#include <deque>

#include "lock/lock_protocol.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class LockServerLink {
 public:
  // No call may destroy the link.
  class Observer {
   public:
    virtual ~Observer() = default;
    // The stream is valid until handle_disconnection, which the link's destructor also calls.
    virtual void handle_connection(Stream& /*stream*/) {}
    virtual void handle_disconnection(const Stream& /*stream*/) {}
    // An error closes the connection.
    virtual Status handle_frame(const Stream& stream, const Frame& frame) = 0;
    // The server has been silent for 9/8 of a lease. A view drops a dead server sooner than that.
    virtual void handle_silence(uint32_t /*server_id*/) {}
    // Follows the first revocation after three pings in a row have each taken over 1/32 of a lease,
    // and one that has arrived during a pause of this process for half a lease.
    virtual void handle_revocation_on_slow_link() {}
  };

  LockServerLink(Network& network, const ClusterConfig& config, uint32_t server_id,
                 Observer& observer);

  // Null while there is no connection.
  Stream* get_stream() const { return stream_; }

 private:
  class ScopedConnection;

  Task<> maintain_connection();
  Task<Status> run_connection();
  Task<> monitor_silence();
  void send_ping();
  void detect_long_pause();
  void track_round_trips(LockFrameType received_type);

  Network& network_;
  Endpoint endpoint_;
  Duration lease_;
  uint32_t server_id_;
  Observer& observer_;
  Stream* stream_ = nullptr;
  bool has_received_frame_ = false;  // In the current ping interval.
  std::deque<Instant> ping_times_;   // Of the unanswered pings of this connection.
  Instant counted_pong_time_{};
  Instant next_ping_time_ = get_time();
  Instant resumption_time_ = Instant::min();  // Of the latest long pause.
  int slow_ping_count_ = 0;                   // In a row.
  TaskScope tasks_;
};

}  // namespace tandemfs
