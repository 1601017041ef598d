#include "membership/replay_dispatcher.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/task_scope.h"

namespace tandemfs {

Task<Result<uint32_t>> ReplayDispatcher::dispatch_ticket(ReplayTicket ticket) {
  std::optional<PeerTable::PeerId> peer_id;
  while (!(peer_id = select_replayer())) {
    co_await changes_.wait();
  }
  co_return co_await run_assignment(*peer_id, ticket);
}

Task<> ReplayDispatcher::trim_journals(std::vector<uint32_t> node_ids, Registration registration) {
  // A journal that is not trimmed only takes longer to replay.
  const auto trim = [&](PeerTable::PeerId peer_id, uint32_t node_id) -> Task<> {
    std::ignore = co_await run_assignment(peer_id, {registration, node_id, /*is_trim=*/1});
  };
  TaskScope scope;
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    if (peer.is_node() &&
        context_.peers.has_heartbeat_within(peer, context_.timing.recent_heartbeat_age) &&
        std::erase(node_ids, peer.heartbeat.id) > 0) {
      scope.spawn(trim(peer_id, peer.heartbeat.id));
    }
  }
  co_await scope.join();
}

Task<Result<uint32_t>> ReplayDispatcher::run_assignment(PeerTable::PeerId peer_id,
                                                        ReplayTicket ticket) {
  const Peer* peer = context_.peers.find_peer(peer_id);
  if (peer == nullptr) {
    co_return make_error(ENOTCONN, "the replayer has disconnected");
  }
  const uint32_t node_id = peer->heartbeat.id;
  send_membership_message(*peer->stream, MembershipMessage::kReplayTicket, ticket);

  Assignment assignment{.ticket = ticket, .peer_id = peer_id};
  assignments_.push_back(assignment);
  const Status status = co_await wait_for_result(assignment);
  if (!status) {
    penalty_ends_[node_id] = context_.peers.get_listening_time() + 5 * context_.timing.lease;
    co_return make_error(status.error().code,
                         fmt::format("replayer node {}: {}", node_id, status.error().to_string()));
  }
  co_return node_id;
}

Task<Status> ReplayDispatcher::wait_for_result(const Assignment& assignment) {
  while (!assignment.error_code) {
    const Peer* peer = context_.peers.find_peer(assignment.peer_id);
    if (peer == nullptr) {
      co_return make_error(ENOTCONN, "disconnected");
    }
    if (!context_.peers.has_heartbeat_within(*peer, context_.timing.peer_timeout)) {
      co_return make_error(ETIMEDOUT, "stopped sending heartbeats");
    }
    co_await changes_.wait();
  }
  co_return *assignment.error_code == 0 ? Status() : make_error(*assignment.error_code);
}

void ReplayDispatcher::handle_result(const ReplayResult& result) {
  for (Assignment& assignment : assignments_) {
    if (assignment.ticket.registration == result.registration &&
        assignment.ticket.journal_slot == result.journal_slot) {
      assignment.error_code = static_cast<int>(result.error_code);
      changes_.notify_all();
    }
  }
}

std::optional<PeerTable::PeerId> ReplayDispatcher::select_replayer() {
  const Duration now = context_.peers.get_listening_time();
  // Lowest first: no recent failure as a replayer; a member, because a joining node may have lost
  // the array; the fewest tickets; the latest heartbeat.
  using Rank = std::tuple<Duration, bool, ptrdiff_t, Duration, PeerTable::PeerId>;
  std::optional<Rank> best;
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    const Duration heartbeat_age = now - peer.heartbeat_time;
    if (!peer.is_node() || peer.heartbeat.state == PeerState::kLeaving ||
        heartbeat_age >= context_.timing.recent_heartbeat_age) {
      continue;
    }
    const Rank rank(
        std::max(penalty_ends_[peer.heartbeat.id], now), peer.heartbeat.state != PeerState::kMember,
        std::ranges::count(assignments_, peer_id, &Assignment::peer_id), heartbeat_age, peer_id);
    best = std::min(best.value_or(rank), rank);
  }
  return best ? std::optional(std::get<PeerTable::PeerId>(*best)) : std::nullopt;
}

}  // namespace tandemfs
