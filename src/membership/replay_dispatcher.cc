#include "membership/replay_dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "runtime/task_scope.h"

namespace tandemfs {

Task<Result<uint32_t>> ReplayDispatcher::dispatch_ticket(ReplayTicket ticket) {
  std::optional<PeerTable::PeerId> peer_id;
  while (!(peer_id = select_replayer())) {
    co_await changes_.wait();
  }
  co_return co_await run_assignment(*peer_id, ticket);
}

Task<> ReplayDispatcher::restore_journals(Registration registration,
                                          std::function<bool()> is_node_expected) {
  std::set<PeerTable::PeerId> started_peer_ids;
  size_t finished_count = 0;
  const auto restore = [&](PeerTable::PeerId peer_id, uint32_t node_id) -> Task<> {
    co_await restore_journal(peer_id, {registration, node_id, /*is_restoration=*/1});
    ++finished_count;
    changes_.notify_all();
  };
  TaskScope scope;
  while (true) {
    for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
      if (peer.is_node() && peer.heartbeat.id < context_.slot_count &&
          context_.peers.has_heartbeat_within(peer, context_.timing.recent_heartbeat_age) &&
          started_peer_ids.insert(peer_id).second) {
        scope.spawn(restore(peer_id, peer.heartbeat.id));
      }
    }
    if (finished_count == started_peer_ids.size() && !is_node_expected()) {
      co_return;
    }
    co_await changes_.wait();
  }
}

Task<> ReplayDispatcher::restore_journal(PeerTable::PeerId peer_id, ReplayTicket ticket) {
  const MembershipTiming& timing = context_.timing;
  Instant deadline = get_time() + timing.peer_timeout;
  bool has_refused = false;
  while (true) {
    const Result<uint32_t> result = co_await run_assignment(peer_id, ticket);
    if (result) {
      co_return;
    }
    if (const int code = result.error().code; code == EUCLEAN || code == EIO) {
      if (code == EUCLEAN) {
        has_refused = true;
        context_.peers.report_lost_writes(ticket.journal_slot);
      } else {
        spdlog::warn(
            "no node is admitted until node {} can read its journal; its log has the cause",
            ticket.journal_slot);
      }
      co_await sleep_for(timing.lease);
      deadline = get_time() + timing.peer_timeout;
    } else if (context_.peers.find_peer(peer_id) != nullptr && get_time() < deadline) {
      co_await sleep_for(timing.retry_interval);
    } else {
      spdlog::warn("node {} has not verified its journal: {}", ticket.journal_slot,
                   result.error().to_string());
      if (has_refused) {
        co_await sleep_for(timing.refusal_retention);
      }
      co_return;
    }
  }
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

void ReplayDispatcher::handle_result(const Peer& sender, const ReplayResult& result) {
  for (Assignment& assignment : assignments_) {
    if (context_.peers.find_peer(assignment.peer_id) == &sender &&
        assignment.ticket.registration == result.registration &&
        assignment.ticket.journal_slot == result.journal_slot) {
      assignment.error_code = static_cast<int>(result.error_code);
      changes_.notify_all();
    }
  }
}

std::optional<PeerTable::PeerId> ReplayDispatcher::select_replayer() {
  const Duration now = context_.peers.get_listening_time();
  // Lowest first: no recent failure as a replayer; a member, because a joining node may have lost
  // the array; the estimated cost; the latest heartbeat.
  using Rank = std::tuple<Duration, bool, Duration, Duration, PeerTable::PeerId>;
  std::optional<Rank> best;
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    const Duration heartbeat_age = now - peer.heartbeat_time;
    if (!peer.is_node() || peer.heartbeat.state == PeerState::kLeaving ||
        heartbeat_age >= context_.timing.recent_heartbeat_age) {
      continue;
    }
    const auto ticket_count = std::ranges::count(assignments_, peer_id, &Assignment::peer_id);
    const Rank rank(std::max(penalty_ends_[peer.heartbeat.id], now),
                    peer.heartbeat.state != PeerState::kMember,
                    estimate_replay_cost(peer.heartbeat.fitness, ticket_count, context_.timing),
                    heartbeat_age, peer_id);
    best = std::min(best.value_or(rank), rank);
  }
  return best ? std::optional(std::get<PeerTable::PeerId>(*best)) : std::nullopt;
}

}  // namespace tandemfs
