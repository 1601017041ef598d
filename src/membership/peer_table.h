#pragma once

#include <functional>
#include <map>

#include "membership/messages.h"
#include "membership/timing.h"
#include "membership/view_tracker.h"

namespace tandemfs {

// Measures the time in which this process could have received heartbeats: an interval between two
// readings counts for at most `max_gap`. It is never faster than the monotonic clock, so a lease
// that has expired by this clock has also expired by that one. Read it more often than `max_gap`.
class ListeningClock {
 public:
  explicit ListeningClock(Duration max_gap) : max_gap_(max_gap) {}

  Duration get_elapsed() {
    const Instant now = get_time();
    elapsed_ += std::min(now - std::exchange(last_reading_, now), max_gap_);
    return elapsed_;
  }

 private:
  const Duration max_gap_;
  Instant last_reading_ = get_time();
  Duration elapsed_{};
};

// The server's end of one ServerLink. Times are those of the ListeningClock.
struct Peer {
  std::unique_ptr<Stream> stream;
  Heartbeat heartbeat;  // The latest.
  // The settings are equal to this server's and the id is within the limits of a view.
  bool is_compatible = false;
  // Of a node: it has used another incarnation of the volume, and has to exit.
  bool has_other_incarnation = false;
  Duration heartbeat_time{};
  Duration heartbeat_gap{};  // From the previous heartbeat, or the connection's start.
  // Of a member: its known round trip does not explain the gap, so it may have waited in a queue. A
  // lease from its arrival would add that wait to the stall of the others.
  bool is_heartbeat_overdue = false;
  // Of a lock server: its latest heartbeat at which it heard enough nodes to serve locks.
  std::optional<Duration> reachable_time;
  // Of a node: how long its heartbeats have continuously reported each lock server as silent.
  std::array<Duration, kMaxLockServerCount> silence_durations{};
  std::pair<uint64_t, uint32_t> known_view_version;  // Boot id and epoch.
  // Heartbeats that the coordinator has since received from another process with this peer's id.
  uint32_t conflict_count = 0;

  // At most each of the last two round trips, so a single pause or delay does not raise it.
  Duration get_sustained_round_trip() const {
    return std::min(heartbeat_gap, Duration(heartbeat.previous_round_trip_ns));
  }
  bool is_node_of_any_incarnation() const { return is_compatible && heartbeat.is_from_node(); }
  bool is_node() const { return is_node_of_any_incarnation() && !has_other_incarnation; }
  bool is_lock_server() const { return is_compatible && !heartbeat.is_from_node(); }
};

std::string describe_lost_writes(uint32_t node_id);

// The open membership connections of one lock server. It is maintained whether or not the server
// is the coordinator, so that a new coordinator knows at once who is alive.
class PeerTable {
 public:
  using PeerId = uint64_t;  // Never reused.

  // Keeps a peer in the table for the lifetime of the object.
  class Connection {
   public:
    Connection(PeerTable& table, std::unique_ptr<Stream> stream);
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;
    ~Connection();

    Peer& get_peer() const { return *table_.find_peer(id_); }

   private:
    PeerTable& table_;
    const PeerId id_;
  };

  PeerTable(const ClusterConfig& config, ViewTracker& views)
      : settings_(get_shared_settings(config)), timing_{config.lease}, views_(views) {}

  Duration get_listening_time() { return clock_.get_elapsed(); }

  Peer* find_peer(PeerId id);
  std::map<PeerId, Peer>& get_peers() { return peers_; }

  // Call this for each connection to the block server.
  void set_incarnation(uint64_t incarnation);
  void record_heartbeat(Peer& peer, const Heartbeat& heartbeat);
  bool has_heartbeat_within(const Peer& peer, Duration max_age) {
    return get_listening_time() - peer.heartbeat_time < max_age;
  }
  uint32_t count_responsive_nodes();
  bool is_lock_server_responsive(uint64_t instance);
  // Whether some responsive node cannot reach lock server `server_id`.
  bool has_broken_link(uint32_t server_id);
  // Whether the lock server `instance` has announced its exit.
  bool is_handing_over(uint64_t instance) const;
  // Whether there is a lock server that could take over this one's work.
  bool has_responsive_successor();
  // Waits for a heartbeat from a coordinator that is handing over, or for `timeout`.
  WaitAwaiter wait_for_resignation(Duration timeout) { return resignations_.wait_for(timeout); }

  // Sends the current view unless the peer has it.
  void send_view(Peer& peer);
  // Sends the current view as above, then `reply` as the answer to the peer's latest heartbeat.
  void send_reply(Peer& peer, HeartbeatReply reply);

  // The node refuses the volume, which lacks durable writes. Repeat the call at least once a lease.
  void report_lost_writes(uint32_t node_id);
  // Calls report_lost_writes and returns true if `is_lost` holds for the durable record of a node
  // that is connected, or that was within MembershipTiming::refusal_retention.
  bool report_lost_record(const std::function<bool(RecordVersion)>& is_lost);
  std::optional<uint32_t> find_refusing_node() const;

  bool is_node_connected(uint32_t node_id) const;
  NodeMask list_connected_nodes() const;
  // Also true if a responsive lock server reports a connection. A paused node opens none to a
  // server that has restarted.
  bool is_node_connected_to_any_server(uint32_t node_id);
  // Returns once `stream` has ended. See ExitConnectionHello.
  Task<> watch_exit(ExitConnectionHello hello, Stream& stream);
  // Whether the node has no connection, and its last admitted process has exited.
  bool has_node_exited(uint32_t node_id) const;
  // Whether that was at least a lease ago, without the announcement of a successor, and no other
  // lock server has a connection either.
  bool has_node_ended(uint32_t node_id);
  // Returns, for each of the latest processes with that id, the last heartbeat of a closed
  // connection to any lock server, or a later one with which it has changed its state.
  std::vector<Heartbeat> list_final_heartbeats(uint32_t node_id) const;
  // Sends all of them to a lock server, which may have been down when a node exited.
  void send_final_heartbeats(Peer& peer) const;
  void record_final_heartbeat(const Heartbeat& heartbeat);
  // Returns the final heartbeat with the latest admission of that id, unless it has been given up.
  std::optional<Heartbeat> find_last_member(uint32_t node_id) const;
  // Records, and tells the lock servers, that the process of `member` has given up its admission.
  void record_power_off(Heartbeat member);
  void record_admission_report(const AdmissionReport& report);
  // Returns the latest report with that id, as a heartbeat, if it is younger than `max_age`.
  std::optional<Heartbeat> find_admission_report(uint32_t node_id, Duration max_age);
  // Keeps that of a paused node, which shows that its process still exists.
  void close_idle_connections();

  Event has_new_final_heartbeat;  // Reset by FinalHeartbeatKeeper.

 private:
  struct ClosedConnection {
    PeerId peer_id = 0;
    Heartbeat heartbeat;
    Duration close_time{};
  };

  // Whether the sender was admitted to a later incarnation, so that the image is the older one.
  bool knows_later_incarnation(const Heartbeat& heartbeat) const;
  bool has_other_incarnation(const Heartbeat& heartbeat) const;
  bool is_heartbeat_late(const Peer& peer) const;
  // See HeartbeatReply::is_later_than_others.
  bool is_later_than_other_members(const Peer& peer);

  const SharedSettings settings_;
  const MembershipTiming timing_;
  ViewTracker& views_;
  ListeningClock clock_{timing_.max_listening_gap};
  std::map<PeerId, Peer> peers_;
  std::map<uint32_t, ClosedConnection> closed_connections_;      // By node id.
  std::map<uint32_t, std::vector<Heartbeat>> final_heartbeats_;  // By node id, oldest first.
  std::map<uint64_t, const Stream*> exit_connections_;           // The latest, by instance.
  std::map<uint32_t, std::vector<uint64_t>> exited_instances_;   // By node id, oldest first.
  std::map<uint32_t, std::pair<AdmissionReport, Duration>> admission_reports_;  // By node id.
  std::optional<uint64_t> incarnation_;
  PeerId next_peer_id_ = 0;
  uint32_t refusing_node_ = 0;
  Instant refusal_time_ = Instant::min();
  WaitQueue resignations_;
};

}  // namespace tandemfs
