#include "membership/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bitset>
#include <ranges>

#include "membership/mark_quorum.h"

namespace tandemfs {
namespace {

// A process has one heartbeat in flight on a connection, so this many cannot all have been sent
// before it exited.
constexpr uint32_t kMaxConflictCount = 4;
// More than one, so that an admission does not queue behind the slow flush of an earlier view.
constexpr uint32_t kMaxConcurrentFlushCount = 4;

ViewRecord make_first_draft(const ServerContext& context, const Predecessor& predecessor) {
  ViewRecord draft = predecessor.record.value_or(ViewRecord{});
  draft.settings = context.settings;
  draft.has_resigned = 0;
  const ViewRecord& salvaged = predecessor.salvaged_record;
  draft.write_count = std::max(salvaged.write_count, get_max_marked_write_count(context));
  draft.view.voter_mask = salvaged.view.voter_mask;
  draft.view.marked_server_mask =
      salvaged.view.boot_id == context.array.get_boot_id() ? salvaged.view.marked_server_mask : 0;
  if (draft.view.boot_id != context.array.get_boot_id()) {
    std::ranges::rotate(draft.earlier_versions, draft.earlier_versions.end() - 1);
    draft.earlier_versions.front() = predecessor.record.value_or(ViewRecord{}).get_version();
  }
  draft.view.boot_id = context.array.get_boot_id();
  draft.view.coordinator = context.server_id;
  // The predecessor may have been configured with more lock servers.
  std::ranges::fill(
      std::span(draft.view.lock_server_instances).subspan(context.settings.lock_server_count), 0);
  // A power loss may have reverted or torn the record; the epoch still advances for its observers.
  draft.view.epoch = std::max(draft.view.epoch, context.views.get_view().epoch);
  for (const auto& [peer_id, peer] : context.peers.get_peers()) {
    if (peer.is_compatible) {
      draft.view.epoch = std::max(draft.view.epoch, peer.known_view_version.second);
      draft.write_count = std::max(draft.write_count, peer.heartbeat.durable_record.write_count);
    }
  }
  return draft;
}

// A node's newest connection counts, because a replaced one may linger.
RetainedSpace sum_retained_space(PeerTable& peers, const ViewRecord& draft) {
  RetainedSpace total;
  std::bitset<kMaxNodeCount> counted_nodes;
  for (const auto& [peer_id, peer] : std::views::reverse(peers.get_peers())) {
    if (peer.is_node() && draft.admits(peer.heartbeat) && !counted_nodes[peer.heartbeat.id]) {
      counted_nodes.set(peer.heartbeat.id);
      total.block_count += peer.heartbeat.retained_space.block_count;
      total.inode_count += peer.heartbeat.retained_space.inode_count;
    }
  }
  return total;
}

}  // namespace

Coordinator::Coordinator(ServerContext& context, const Predecessor& predecessor)
    : context_(context),
      publisher_(context, predecessor, make_first_draft(context, predecessor)),
      lock_servers_(context, publisher_),
      dispatcher_(context),
      nodes_(context, publisher_, dispatcher_, predecessor) {}

Task<Status> Coordinator::run_term() {
  lock_servers_.update_live_servers();
  TaskScope scope;
  for (uint32_t index = 0; index < kMaxConcurrentFlushCount; ++index) {
    scope.spawn(flush_views());
  }
  co_return co_await publisher_.write_records();
}

// A failed flush fails the connection, which ends the term at the next write.
Task<> Coordinator::flush_views() {
  while (co_await publisher_.flush_next_view()) {
    context_.marks.advance_mark(get_next_mark());
    for (auto& [peer_id, peer] : context_.peers.get_peers()) {
      const PeerState state = peer.heartbeat.state;
      if (peer.is_lock_server() &&
          context_.peers.has_heartbeat_within(peer, context_.timing.recent_heartbeat_age)) {
        context_.peers.send_reply(peer, {.durable_record = get_next_mark()});
      }
      // A reply renews the lease, so a node that has fallen silent must get none.
      if (is_node_of_volume(peer) &&
          context_.peers.has_heartbeat_within(peer, context_.timing.recent_heartbeat_age) &&
          (state == PeerState::kJoining || state == PeerState::kLeaving)) {
        const HeartbeatReply reply = nodes_.make_reply(peer.heartbeat);
        if (reply.outcome != HeartbeatOutcome::kNone) {
          context_.peers.send_reply(peer, reply);
        }
      }
    }
  }
}

RecordVersion Coordinator::get_next_mark() {
  const std::optional<ViewRecord>& durable = publisher_.get_durable_record();
  return durable && nodes_.may_advance_marks() ? durable->get_version() : RecordVersion{};
}

void Coordinator::handle_tick() {
  if (publisher_.has_lease()) {
    lock_servers_.update_live_servers();
  }
  nodes_.check_marks();
  nodes_.check_deadlines();
  dispatcher_.notify_peers_changed();
}

bool Coordinator::resign() {
  if (std::exchange(publisher_.get_draft().has_resigned, 1) == 0) {
    publisher_.request_write();
  }
  return publisher_.has_lease() && publisher_.get_written_record().has_resigned != 0;
}

HeartbeatReply Coordinator::handle_heartbeat(Peer& peer) {
  if (const HeartbeatOutcome refusal = find_refusal(peer); refusal != HeartbeatOutcome::kNone) {
    peer.conflict_count = 0;
    return {.outcome = refusal, .settings = context_.settings, .slot_count = context_.slot_count};
  }
  if (peer.is_node() || peer.is_lock_server()) {
    count_id_conflicts(peer);
  }
  if (peer.is_lock_server()) {
    nodes_.check_marks();
    return {.durable_record = get_next_mark()};
  }
  if (!is_node_of_volume(peer)) {
    return {};
  }
  if (peer.is_heartbeat_overdue) {
    return {.outcome = HeartbeatOutcome::kOverdue};
  }
  nodes_.handle_heartbeat(peer.heartbeat);
  dispatcher_.notify_peers_changed();
  HeartbeatReply reply = nodes_.make_reply(peer.heartbeat);
  if (const ViewRecord& draft = publisher_.get_draft(); draft.view.is_reclaim_paused != 0) {
    reply.retained_space = sum_retained_space(context_.peers, draft);
  }
  return reply;
}

// If `peer` is the process that the view has for its id, counts its heartbeat against every other
// process that requests that id.
void Coordinator::count_id_conflicts(const Peer& peer) {
  const Heartbeat& heartbeat = peer.heartbeat;
  const ViewRecord& draft = publisher_.get_draft();
  const bool is_in_view =
      peer.is_node() ? draft.admits(heartbeat) && heartbeat.state != PeerState::kLeaving
                     : draft.view.lock_server_instances[heartbeat.id] == heartbeat.instance;
  if (!is_in_view) {
    return;
  }
  const PeerState requesting_state = peer.is_node() ? PeerState::kJoining : PeerState::kLockServer;
  for (auto& [peer_id, other] : context_.peers.get_peers()) {
    if (other.heartbeat.id != heartbeat.id || other.is_node() != peer.is_node()) {
      continue;
    }
    const bool is_conflict =
        other.heartbeat.state == requesting_state && other.heartbeat.instance != heartbeat.instance;
    other.conflict_count = is_conflict ? other.conflict_count + 1 : 0;
  }
}

HeartbeatOutcome Coordinator::find_refusal(const Peer& peer) const {
  // A refusal is permanent, so a candidate or a deposed coordinator gives none.
  if (!publisher_.has_lease()) {
    return HeartbeatOutcome::kNone;
  }
  if (peer.heartbeat.settings != context_.settings) {
    return HeartbeatOutcome::kSettingsMismatch;
  }
  if (peer.has_other_incarnation) {
    return HeartbeatOutcome::kOtherIncarnation;
  }
  if (peer.heartbeat.is_from_node() && !is_node_of_volume(peer)) {
    return HeartbeatOutcome::kNodeIdOutOfRange;
  }
  if (peer.conflict_count >= kMaxConflictCount) {
    spdlog::error("refusing {}: {}", peer.stream->get_peer_name(),
                  make_duplicate_id_error(peer.is_node(), peer.heartbeat.id).message);
    return HeartbeatOutcome::kDuplicateId;
  }
  return HeartbeatOutcome::kNone;
}

}  // namespace tandemfs
