#include "membership/peer_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandemfs {
namespace {

constexpr size_t kMaxProcessCount = 8;  // Remembered for each node id.

std::pair<uint64_t, uint32_t> get_admission_order(const Heartbeat& heartbeat) {
  return {heartbeat.last_admission.boot_id, heartbeat.last_admission.generation};
}

}  // namespace

PeerTable::Connection::Connection(PeerTable& table, std::unique_ptr<Stream> stream)
    : table_(table), id_(table.next_peer_id_++) {
  table_.peers_.emplace(
      id_, Peer{.stream = std::move(stream), .heartbeat_time = table_.get_listening_time()});
}

PeerTable::Connection::~Connection() {
  const Peer& peer = get_peer();
  if (peer.is_node_of_any_incarnation()) {
    table_.record_final_heartbeat(peer.heartbeat);
  }
  if (peer.is_node()) {
    ClosedConnection& closed = table_.closed_connections_[peer.heartbeat.id];
    if (id_ >= closed.peer_id) {
      closed = {id_, peer.heartbeat, table_.get_listening_time()};
    }
  }
  table_.peers_.erase(id_);
}

Peer* PeerTable::find_peer(PeerId id) {
  const auto position = peers_.find(id);
  return position == peers_.end() ? nullptr : &position->second;
}

bool PeerTable::knows_later_incarnation(const Heartbeat& heartbeat) const {
  return heartbeat.incarnation > incarnation_ && heartbeat.durable_record != RecordVersion{};
}

bool PeerTable::has_other_incarnation(const Heartbeat& heartbeat) const {
  return heartbeat.is_from_node() && incarnation_ && heartbeat.incarnation != *incarnation_ &&
         !knows_later_incarnation(heartbeat);
}

void PeerTable::set_incarnation(uint64_t incarnation) {
  incarnation_ = incarnation;
  for (auto& [peer_id, peer] : peers_) {
    peer.has_other_incarnation = has_other_incarnation(peer.heartbeat);
  }
  std::erase_if(closed_connections_, [this](const auto& entry) {
    return has_other_incarnation(entry.second.heartbeat);
  });
}

void PeerTable::record_heartbeat(Peer& peer, const Heartbeat& heartbeat) {
  const uint64_t id_limit = heartbeat.is_from_node() ? kMaxNodeCount : settings_.lock_server_count;
  const Heartbeat previous = std::exchange(peer.heartbeat, heartbeat);
  peer.is_compatible = heartbeat.settings == settings_ && heartbeat.id < id_limit;
  peer.has_other_incarnation = has_other_incarnation(heartbeat);
  // This server may stop before the connection closes.
  if (peer.is_node_of_any_incarnation() &&
      (heartbeat.join_count != previous.join_count || heartbeat.state != previous.state)) {
    record_final_heartbeat(heartbeat);
  }
  peer.heartbeat_gap = get_listening_time() - peer.heartbeat_time;
  peer.is_heartbeat_overdue = heartbeat.state == PeerState::kMember &&
                              peer.heartbeat_gap - Duration(heartbeat.previous_round_trip_ns) >
                                  timing_.heartbeat_interval + timing_.long_round_trip;
  const Duration interval = std::min(peer.heartbeat_gap, timing_.heartbeat_interval);
  for (uint32_t server_id = 0; server_id < kMaxLockServerCount; ++server_id) {
    Duration& duration = peer.silence_durations[server_id];
    duration =
        (heartbeat.silent_server_mask >> server_id & 1) != 0 ? duration + interval : Duration();
  }
  peer.heartbeat_time = get_listening_time();
  peer.known_view_version =
      std::max(peer.known_view_version, {heartbeat.view_boot_id, heartbeat.view_epoch});
  if (peer.is_lock_server() &&
      !is_isolated(heartbeat.fitness.heard_node_count, count_responsive_nodes())) {
    peer.reachable_time = peer.heartbeat_time;
  }
  if (heartbeat.is_handing_over() && heartbeat.id == views_.get_view().coordinator) {
    resignations_.notify_all();
  }
}

uint32_t PeerTable::count_responsive_nodes() {
  const Duration oldest_time = get_listening_time() - timing_.recent_heartbeat_age;
  return static_cast<uint32_t>(std::ranges::count_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_node() && peer.heartbeat_time > oldest_time && !peer.is_heartbeat_overdue &&
           peer.get_sustained_round_trip() < timing_.long_round_trip;
  }));
}

bool PeerTable::is_heartbeat_late(const Peer& peer) const {
  return std::max(peer.heartbeat_gap - timing_.heartbeat_interval,
                  Duration(peer.heartbeat.previous_round_trip_ns)) >= timing_.late_heartbeat_delay;
}

bool PeerTable::is_later_than_other_members(const Peer& peer) {
  if (!is_heartbeat_late(peer)) {
    return false;
  }
  const Duration oldest_time =
      get_listening_time() - timing_.heartbeat_interval - timing_.late_heartbeat_delay;
  size_t prompt_count = 0;
  size_t late_count = 0;
  for (const auto& [peer_id, other] : peers_) {
    if (other.is_node() && other.heartbeat.state == PeerState::kMember &&
        other.heartbeat.id != peer.heartbeat.id) {
      ++(is_heartbeat_late(other) || other.heartbeat_time < oldest_time ? late_count
                                                                        : prompt_count);
    }
  }
  return prompt_count > 0 && prompt_count >= late_count;
}

bool PeerTable::is_lock_server_responsive(uint64_t instance) {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_lock_server() && peer.heartbeat.instance == instance &&
           has_heartbeat_within(peer, timing_.peer_timeout);
  });
}

// The end of a partition can precede a node's next connection attempt by peer_timeout.
bool PeerTable::has_broken_link(uint32_t server_id) {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_node() &&
           peer.silence_durations[server_id] >
               timing_.peer_timeout + 3 * timing_.heartbeat_interval / 2 &&
           has_heartbeat_within(peer, timing_.lease);
  });
}

bool PeerTable::is_handing_over(uint64_t instance) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Heartbeat& heartbeat = entry.second.heartbeat;
    return heartbeat.instance == instance && heartbeat.is_handing_over();
  });
}

bool PeerTable::has_responsive_successor() {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_lock_server() && !peer.heartbeat.is_handing_over() &&
           has_heartbeat_within(peer, timing_.peer_timeout);
  });
}

void PeerTable::send_view(Peer& peer) {
  const View& view = views_.get_view();
  const std::pair version(view.boot_id, view.epoch);
  if (peer.is_compatible && peer.known_view_version < version) {
    peer.known_view_version = version;
    send_membership_message(*peer.stream, MembershipMessage::kView, view);
  }
}

void PeerTable::send_reply(Peer& peer, HeartbeatReply reply) {
  send_view(peer);
  reply.sequence = peer.heartbeat.sequence;
  reply.send_time_ns = peer.heartbeat.send_time_ns;
  reply.join_count = peer.heartbeat.join_count;
  const bool is_for_member = reply.outcome == HeartbeatOutcome::kLeaseGranted ||
                             reply.outcome == HeartbeatOutcome::kOverdue;
  reply.is_later_than_others = is_for_member && is_later_than_other_members(peer) ? 1 : 0;
  send_membership_message(*peer.stream, MembershipMessage::kHeartbeatReply, reply);
}

std::string describe_lost_writes(uint32_t node_id) {
  return fmt::format(
      "no node is admitted, because the volume lacks writes that node {} knows as durable; serve "
      "the current image, or stop the block server and run `tandemfs restore IMAGE` to accept this "
      "one",
      node_id);
}

void PeerTable::report_lost_writes(uint32_t node_id) {
  if (get_time() >= refusal_time_ + timing_.lease) {
    refusal_time_ = get_time();
    refusing_node_ = node_id;
    spdlog::error(describe_lost_writes(node_id));
  }
}

bool PeerTable::report_lost_record(const std::function<bool(RecordVersion)>& is_lost) {
  const auto knows_later_state = [&](const Heartbeat& heartbeat) {
    return knows_later_incarnation(heartbeat) || is_lost(heartbeat.durable_record);
  };
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.is_node() && knows_later_state(peer.heartbeat)) {
      report_lost_writes(peer.heartbeat.id);
      return true;
    }
  }
  const Duration oldest_time = get_listening_time() - timing_.refusal_retention;
  for (const auto& [node_id, closed] : closed_connections_) {
    if (closed.close_time > oldest_time && knows_later_state(closed.heartbeat) &&
        !is_node_connected(node_id)) {
      report_lost_writes(node_id);
      return true;
    }
  }
  return false;
}

std::optional<uint32_t> PeerTable::find_refusing_node() const {
  // An admission shows that the current image has returned.
  const bool is_refusing = get_time() < refusal_time_ + 2 * timing_.lease &&
                           is_node_connected(refusing_node_) &&
                           views_.get_view().nodes[refusing_node_].state != NodeState::kActive;
  return is_refusing ? std::optional(refusing_node_) : std::nullopt;
}

bool PeerTable::is_node_connected(uint32_t node_id) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    return entry.second.is_node() && entry.second.heartbeat.id == node_id;
  });
}

NodeMask PeerTable::list_connected_nodes() const {
  NodeMask nodes;
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.is_node()) {
      nodes.insert(peer.heartbeat.id);
    }
  }
  return nodes;
}

bool PeerTable::is_node_connected_to_any_server(uint32_t node_id) {
  return is_node_connected(node_id) || std::ranges::any_of(peers_, [&](const auto& entry) {
           const Peer& peer = entry.second;
           return peer.is_lock_server() && peer.heartbeat.connected_nodes.contains(node_id) &&
                  has_heartbeat_within(peer, timing_.peer_timeout);
         });
}

Task<> PeerTable::watch_exit(ExitConnectionHello hello, Stream& stream) {
  std::vector<uint64_t>& exited = exited_instances_[static_cast<uint32_t>(hello.node_id)];
  // A successor inherits the instance, and a replaced connection ends with a FIN too.
  std::erase(exited, hello.instance);
  exit_connections_[hello.instance] = &stream;
  std::ignore = co_await stream.receive(1);
  const auto latest = exit_connections_.find(hello.instance);
  if (latest == exit_connections_.end() || latest->second != &stream) {
    co_return;
  }
  exit_connections_.erase(latest);
  if (stream.has_received_fin()) {
    if (exited.size() == kMaxProcessCount) {
      exited.erase(exited.begin());
    }
    exited.push_back(hello.instance);
  }
}

bool PeerTable::has_node_exited(uint32_t node_id) const {
  const auto exited = exited_instances_.find(node_id);
  if (exited == exited_instances_.end() || !closed_connections_.contains(node_id) ||
      is_node_connected(node_id)) {
    return false;
  }
  const Heartbeat& last_admitted =
      *std::ranges::max_element(final_heartbeats_.at(node_id), {}, get_admission_order);
  return std::ranges::count(exited->second, last_admitted.instance) > 0;
}

bool PeerTable::has_node_ended(uint32_t node_id) {
  if (!has_node_exited(node_id) || is_node_connected_to_any_server(node_id)) {
    return false;
  }
  const ClosedConnection& closed = closed_connections_.at(node_id);
  return closed.heartbeat.expects_successor == 0 &&
         get_listening_time() >= closed.close_time + timing_.lease;
}

std::vector<Heartbeat> PeerTable::list_final_heartbeats(uint32_t node_id) const {
  const auto position = final_heartbeats_.find(node_id);
  return position == final_heartbeats_.end() ? std::vector<Heartbeat>() : position->second;
}

void PeerTable::send_final_heartbeats(Peer& peer) const {
  for (const auto& [node_id, heartbeats] : final_heartbeats_) {
    for (const Heartbeat& heartbeat : heartbeats) {
      send_membership_message(*peer.stream, MembershipMessage::kFinalHeartbeat, heartbeat);
    }
  }
}

void PeerTable::record_final_heartbeat(const Heartbeat& heartbeat) {
  std::vector<Heartbeat>& heartbeats = final_heartbeats_[heartbeat.id];
  const auto known = std::ranges::find(heartbeats, heartbeat.instance, &Heartbeat::instance);
  if (known != heartbeats.end()) {
    if (std::pair(known->join_count, known->send_time_ns) >
        std::pair(heartbeat.join_count, heartbeat.send_time_ns)) {
      return;
    }
    heartbeats.erase(known);
  } else if (heartbeats.size() == kMaxProcessCount) {
    // Refused processes, however many, do not displace the admitted one.
    const auto last_admitted = std::ranges::max_element(heartbeats, {}, get_admission_order);
    heartbeats.erase(heartbeats.begin() + (last_admitted == heartbeats.begin() ? 1 : 0));
  }
  heartbeats.push_back(heartbeat);
  has_new_final_heartbeat.set();
}

std::optional<Heartbeat> PeerTable::find_last_member(uint32_t node_id) const {
  const std::vector<Heartbeat> heartbeats = list_final_heartbeats(node_id);
  const auto last = std::ranges::max_element(heartbeats, {}, get_admission_order);
  return last != heartbeats.end() && last->state == PeerState::kMember ? std::optional(*last)
                                                                       : std::nullopt;
}

void PeerTable::record_power_off(Heartbeat member) {
  member.state = PeerState::kIdleNode;
  ++member.join_count;
  record_final_heartbeat(member);
  for (auto& [peer_id, peer] : peers_) {
    if (peer.is_lock_server()) {
      send_membership_message(*peer.stream, MembershipMessage::kFinalHeartbeat, member);
    }
  }
}

void PeerTable::record_admission_report(const AdmissionReport& report) {
  admission_reports_[report.node_id] = {report, get_listening_time()};
}

std::optional<Heartbeat> PeerTable::find_admission_report(uint32_t node_id, Duration max_age) {
  const auto position = admission_reports_.find(node_id);
  if (position == admission_reports_.end() ||
      get_listening_time() - position->second.second >= max_age) {
    return std::nullopt;
  }
  const AdmissionReport& report = position->second.first;
  return Heartbeat{.state = report.is_leaving != 0 ? PeerState::kLeaving : PeerState::kIdleNode,
                   .instance = report.instance,
                   .id = node_id,
                   .join_count = report.join_count};
}

void PeerTable::close_idle_connections() {
  const Duration oldest_time = get_listening_time() - timing_.idle_connection_timeout;
  for (auto& [id, peer] : peers_) {
    if (peer.heartbeat_time < oldest_time &&
        !(peer.is_node() && peer.stream->is_peer_host_responsive())) {
      peer.stream->close();
    }
  }
}

}  // namespace tandemfs
