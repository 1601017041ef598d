// A node's locks may be reassigned only when it can neither answer from its cache nor write, and
// the disk holds all that it committed. Any process, this one included, may stop at any step.
//
// Invariants:
// 1. A node stops being active only after Slot::lease_end, or after its own process, or a successor
//    with its NodeIdentity, has said that it abandoned the admission. No lease is granted once that
//    transition has started.
// 2. A registration is handed out, as an admission or a ticket, only after a compare-and-write
//    that started after its fence. A deposed coordinator therefore hands out none that is newer
//    than its successor's first fence of the slot.
// 3. A recovering node becomes absent only after a successful replay under the latest fence that
//    this coordinator made of its slot.
// 4. After a block-server restart, nobody is admitted until all earlier leases have ended and all
//    journals have been replayed. Before that replay, each node that can be reached within its
//    lease verifies that the volume has its durable records.
// 5. A node that asks to keep its file locks is admitted only if no view since its last admission
//    has shown it absent, not even one that a power loss has reverted.
// 6. No lock of an expelled node is reassigned before PowerFencer::fence_node has returned for it.
// 7. No lease is granted to a node that the record on the disk may list in silent_nodes.
// 8. No lease is granted while a connected node knows a later state of the volume, or for
//    refusal_retention afterwards. Members are then fenced at once, so that they confirm nothing.
//    The same holds while a connected lock server has such a mark. See mark_quorum.h.
// 9. A node is told that it may trust its lease only for a confirmed heartbeat, and only if it has
//    declared a continuous clock or its durable admission relies on a power fence. A coordinator
//    without one grants such an admission no lease.
// 10. NodeFlags::has_expired_file_locks is durable before a view shows a failed node absent, and
//    stays set until a member of that slot has reclaimed its file locks.
//
// All progress is in the view record. A successor repeats an unfinished recovery from the fence.

#include "membership/node_manager.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "membership/mark_quorum.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

Counter admission_counter("membership.admissions");
Counter departure_counter("membership.departures");
Counter lease_expiry_counter("membership.lease_expiries");
Counter abandonment_counter("membership.abandoned_admissions");
Counter replacement_counter("membership.replaced_processes");
Counter resumed_recovery_counter("membership.resumed_recoveries");
Counter replay_retry_counter("membership.replay_retries");
Counter full_replay_counter("membership.full_replays");
Counter stale_lease_wait_counter("membership.stale_lease_waits");
LatencyHistogram recovery_latency("membership.recovery");

// Returns the registration slot under which the journal of `node_id`, or all, is replayed.
uint32_t get_replay_slot(std::optional<uint32_t> node_id) {
  if (node_id && is_bug_planted(PlantedBug::kSkipFence)) {
    return kRegistrationSlotCount - 1 - *node_id % (kRegistrationSlotCount - kFullReplaySlot - 1);
  }
  return node_id.value_or(kFullReplaySlot);
}

Task<> discard_result(Task<Registration> task) { co_await task; }

// Reports the start and the end of one recovery to the history.
class RecoveryReport {
 public:
  RecoveryReport(RecoveryHistory& history, const RecoveryEntry& entry)
      : history_(history), entry_(entry) {
    entry_.start_time_ns = get_wall_time_ns();
    history_.record_entry(entry_);
  }

  void finish(uint32_t replayer) {
    const Duration duration = get_time() - start_time_;
    recovery_latency.record(duration);
    entry_.duration_ns = duration.count();
    entry_.replayer = replayer;
    history_.record_entry(entry_);
  }

 private:
  RecoveryHistory& history_;
  RecoveryEntry entry_;
  const Instant start_time_ = get_time();
};

// Returns null after an orderly shutdown.
const char* find_full_replay_reason(const std::optional<ViewRecord>& previous) {
  if (!previous) {
    return "the view record was torn or corrupt";
  }
  const bool had_nodes = std::ranges::any_of(
      previous->view.nodes, [](const NodeEntry& node) { return node.state != NodeState::kAbsent; });
  return had_nodes || previous->has_stale_leases != 0 ? "the block server restarted" : nullptr;
}

}  // namespace

NodeManager::NodeManager(ServerContext& context, ViewPublisher& publisher,
                         ReplayDispatcher& dispatcher, const Predecessor& predecessor)
    : context_(context),
      publisher_(publisher),
      dispatcher_(dispatcher),
      draft_(publisher.get_draft()),
      history_(context.array, context.volume_id) {
  inherit_leases(predecessor);
  const Duration now = get_listening_time();
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    restart_reclaim_pause(node_id);
    slots_[node_id].rejoin_deadline = now + context_.timing.lease;
    slots_[node_id].final_rejoin_deadline = now + context_.timing.max_reclaim_pause;
    slots_[node_id].file_lock_retention_end = now + context_.timing.file_lock_retention;
  }
  if (!predecessor.record || predecessor.record->view.boot_id != draft_.view.boot_id) {
    void_admissions(predecessor);
  }
  update_silent_nodes();
  check_marks();
  if (draft_.view.needs_full_replay != 0) {
    scope_.spawn(recover_volume(find_full_replay_reason(predecessor.record)));
  }
  scope_.spawn(history_.write_entries());
  scope_.spawn(poll_array_connections());
}

void NodeManager::inherit_leases(const Predecessor& predecessor) {
  const MembershipTiming& timing = context_.timing;
  const Duration lease_wait = predecessor.lease_horizon - get_time();
  const Duration now = get_listening_time();
  const bool has_unknown_leases = !predecessor.record || draft_.has_stale_leases != 0;
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    // A recovering node has no lease, but may have records to verify.
    if (has_unknown_leases || draft_.view.nodes[node_id].state != NodeState::kAbsent) {
      // A node gets peer_timeout to reach this server even if its lease ends sooner.
      slots_[node_id].lease_end = now + std::max(lease_wait, timing.peer_timeout);
    }
  }
  if (has_unknown_leases || predecessor.record->view.boot_id != draft_.view.boot_id ||
      predecessor.record->settings != context_.settings) {
    return;
  }
  for (const SilentNode node : draft_.silent_nodes) {
    if (node.lease_age != 0) {
      slots_[node.node_id].lease_end =
          now + lease_wait - timing.lease * node.lease_age / SilentNode::kAgeUnitsPerLease;
    }
  }
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    if (peer.is_node() && draft_.admits(peer.heartbeat)) {
      Duration& lease_end = slots_[peer.heartbeat.id].lease_end;
      lease_end = std::max(lease_end, peer.heartbeat_time + timing.lease);
    }
  }
}

void NodeManager::extend_lease(const Heartbeat& heartbeat) {
  const uint32_t node_id = heartbeat.id;
  slots_[node_id].confirmation.record_heartbeat(heartbeat, draft_.write_count,
                                                publisher_.get_written_record().write_count);
  // Never shortened: an earlier coordinator may have granted a lease that ends later.
  Duration& lease_end = slots_[node_id].lease_end;
  lease_end = std::max(lease_end, get_listening_time() + context_.timing.lease);
  if (std::ranges::any_of(draft_.silent_nodes, [=](SilentNode node) {
        return node.node_id == node_id && node.lease_age != 0;
      })) {
    update_silent_nodes();
    scope_.spawn(repeat_reply(node_id));
  }
}

void NodeManager::update_silent_nodes() {
  for (const SilentNode node : std::exchange(draft_.silent_nodes, {})) {
    if (node.lease_age != 0) {
      slots_[node.node_id].min_write_count = draft_.write_count + 1;
    }
  }
  const MembershipTiming& timing = context_.timing;
  const Duration now = get_listening_time();
  size_t entry_count = 0;
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    const Duration age = timing.lease - std::max(slots_[node_id].lease_end - now, Duration());
    if (draft_.is_active(node_id) && age >= timing.recent_heartbeat_age &&
        entry_count < draft_.silent_nodes.size()) {
      draft_.silent_nodes[entry_count++] = {
          static_cast<uint8_t>(node_id),
          static_cast<uint8_t>(age * SilentNode::kAgeUnitsPerLease / timing.lease)};
    }
  }
}

Task<> NodeManager::repeat_reply(uint32_t node_id) {
  co_await publisher_.commit_draft();
  for (auto& [peer_id, peer] : context_.peers.get_peers()) {
    if (peer.is_node() && peer.heartbeat.id == node_id &&
        context_.peers.has_heartbeat_within(peer, context_.timing.recent_heartbeat_age)) {
      context_.peers.send_reply(peer, make_reply(peer.heartbeat));
    }
  }
}

void NodeManager::void_admissions(const Predecessor& predecessor) {
  const std::optional<ViewRecord>& previous = predecessor.record;
  draft_.join_tokens = read_join_tokens(predecessor.block);
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    NodeEntry& entry = draft_.view.nodes[node_id];
    const bool was_present =
        previous ? entry.state != NodeState::kAbsent : draft_.join_tokens[node_id] != 0;
    if (previous && was_present) {
      slots_[node_id].stale_join_token = draft_.join_tokens[node_id];
    }
    if (!previous || was_present) {
      draft_.node_flags[node_id].recent_failure = was_present ? kGracePeriod : kUnknownFailure;
      draft_.has_stale_leases = 1;
    }
    entry = {was_present ? NodeState::kRejoining : NodeState::kAbsent,
             previous ? previous->view.hash_last_registration(node_id)
                      : static_cast<uint32_t>(generate_random()) | kEarlierBootFlag};
    if (!was_present) {
      draft_.join_tokens[node_id] = 0;
    }
  }
  if (!previous || previous->view.boot_id == 0) {
    draft_.view.record_id = generate_random();
  }
  // A block that was corrupted without a restart of the block server has fenced nobody.
  draft_.has_unfenced_nodes = previous ? 0 : 1;
  draft_.view.needs_full_replay = 1;
}

bool NodeManager::has_reserved_file_locks(const Heartbeat& heartbeat) const {
  const uint32_t token = draft_.join_tokens[heartbeat.id];
  return draft_.view.nodes[heartbeat.id].state == NodeState::kRejoining &&
         (token == heartbeat.get_join_token() || heartbeat.has_abandoned(token));
}

bool NodeManager::has_abandoned_with_file_locks(const Heartbeat& heartbeat) const {
  return heartbeat.keeps_file_locks != 0 &&
         heartbeat.has_abandoned(draft_.join_tokens[heartbeat.id]);
}

// The peer table outlives a term, and tells processes with one node id apart.
bool NodeManager::may_keep_file_locks(uint32_t node_id) {
  return std::ranges::any_of(context_.peers.get_peers(), [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_node() && peer.heartbeat.id == node_id &&
           has_abandoned_with_file_locks(peer.heartbeat);
  });
}

bool NodeManager::are_servers_available() {
  return publisher_.has_lease() && draft_.view.needs_full_replay == 0 &&
         std::ranges::all_of(draft_.view.lock_server_instances, [this](uint64_t instance) {
           return instance == 0 || instance == context_.instance ||
                  context_.peers.is_lock_server_responsive(instance);
         });
}

bool NodeManager::has_missed_rejoin_deadline(const Slot& slot, Duration now) const {
  return now >= slot.rejoin_deadline ||
         now >=
             std::max(slot.final_rejoin_deadline, last_server_fault_time_ + context_.timing.lease);
}

bool NodeManager::has_lost_durable_record() {
  return has_lost_mark_ || context_.peers.report_lost_record([this](RecordVersion version) {
    return draft_.has_diverged_before(version);
  });
}

bool NodeManager::may_renew_lease(uint32_t node_id) {
  return !has_lost_durable_record() && !power_fencer_.is_missing_for(node_id);
}

void NodeManager::check_marks() {
  View& view = draft_.view;
  const std::pair previous_masks(view.voter_mask, view.marked_server_mask);
  update_voters(context_, view);
  if (previous_masks != std::pair(view.voter_mask, view.marked_server_mask)) {
    publisher_.request_write();
  }
  std::optional<MarkProblem> problem = find_lost_mark(context_, draft_);
  has_lost_mark_ = problem.has_value();
  if (!problem && view.needs_full_replay != 0 && may_advance_marks() &&
      get_time() >= *full_replay_end_time_ + context_.timing.peer_timeout) {
    problem = find_missing_saves(view);
  }
  context_.marks.set_problem(std::move(problem));
}

bool NodeManager::may_advance_marks() {
  return (draft_.view.needs_full_replay == 0 || full_replay_end_time_) &&
         !has_lost_durable_record();
}

bool NodeManager::may_admit(const Heartbeat& heartbeat) const {
  const NodeState state = draft_.view.nodes[heartbeat.id].state;
  return heartbeat.keeps_file_locks != 0
             ? has_reserved_file_locks(heartbeat)
             : state == NodeState::kAbsent || state == NodeState::kRejoining;
}

void NodeManager::handle_heartbeat(const Heartbeat& heartbeat) {
  power_fencer_.handle_heartbeat(heartbeat);
  const uint32_t node_id = heartbeat.id;
  Slot& slot = slots_[node_id];
  if (has_abandoned_with_file_locks(heartbeat) || has_reserved_file_locks(heartbeat)) {
    slot.rejoin_deadline = get_listening_time() + context_.timing.lease;
  }
  if (draft_.view.needs_full_replay != 0) {
    if (slot.stale_join_token && heartbeat.has_abandoned(*slot.stale_join_token)) {
      slot.lease_end = {};
    }
    return;
  }
  if (slot.is_busy) {
    return;
  }
  const bool is_admitted = draft_.admits(heartbeat);
  if (is_admitted && may_renew_lease(node_id)) {
    extend_lease(heartbeat);
  }
  if (!publisher_.has_lease()) {
    return;
  }
  if (NodeFlags& flags = draft_.node_flags[node_id];
      is_admitted && heartbeat.has_reclaimed_file_locks != 0) {
    flags.has_expired_file_locks = 0;
  }
  if (is_admitted && heartbeat.state == PeerState::kLeaving) {
    start_transition(node_id, remove_node(node_id));
  } else if (draft_.is_active(node_id) && heartbeat.has_abandoned(draft_.join_tokens[node_id])) {
    (heartbeat.replaces_process != 0 ? replacement_counter : abandonment_counter).add();
    start_transition(node_id, recover_node(node_id, "it abandoned its admission: " +
                                                        heartbeat.abandonment_reason.to_string()));
  } else if (heartbeat.state == PeerState::kJoining && may_admit(heartbeat) &&
             !has_lost_durable_record()) {
    start_transition(node_id, admit_node(heartbeat));
  }
}

HeartbeatReply NodeManager::make_reply(const Heartbeat& heartbeat) {
  const uint32_t node_id = heartbeat.id;
  const std::optional<ViewRecord>& durable = publisher_.get_durable_record();
  if (heartbeat.state == PeerState::kLeaving) {
    const bool has_left = durable && !durable->admits(heartbeat) && !draft_.admits(heartbeat);
    return {.outcome = has_left ? HeartbeatOutcome::kLeft : HeartbeatOutcome::kNone};
  }
  const NodeEntry& entry = draft_.view.nodes[node_id];
  // A member was told of its admission by a coordinator that had made it durable.
  const bool is_durable =
      heartbeat.state == PeerState::kMember || (durable && durable->view.nodes[node_id] == entry);
  const Slot& slot = slots_[node_id];
  if (!publisher_.has_lease() || slot.is_busy || !draft_.admits(heartbeat) || !is_durable ||
      !may_renew_lease(node_id)) {
    return {};
  }
  extend_lease(heartbeat);
  if (publisher_.get_written_record().write_count < slot.min_write_count) {
    return {};
  }
  // A member's heartbeat is what the lock servers remember of an admission across a restore.
  const bool may_trust_lease = heartbeat.clock.declared_mode == ClockMode::kContinuous ||
                               (draft_.node_flags[node_id].relies_on_power_fence != 0 &&
                                heartbeat.state == PeerState::kMember);
  return {.outcome = HeartbeatOutcome::kLeaseGranted,
          .admission = {draft_.view.boot_id, node_id, entry.generation},
          .lease_ns = publisher_.get_grantable_lease().count(),
          .confirmed_send_time_ns =
              may_trust_lease ? slot.confirmation.get_confirmed_send_time_ns() : kNoSendTime,
          .durable_record = durable ? durable->get_version() : RecordVersion{}};
}

std::optional<Duration> NodeManager::get_remaining_lease(const Heartbeat& heartbeat) {
  if (!publisher_.has_lease() || !draft_.admits(heartbeat)) {
    return std::nullopt;
  }
  return std::max(slots_[heartbeat.id].lease_end - get_listening_time(), Duration::zero());
}

std::string NodeManager::describe_lease_expiry(uint32_t node_id) {
  if (has_lost_durable_record()) {
    return "its lease was not renewed, because a process knows a later state of the volume";
  }
  if (power_fencer_.is_missing_for(node_id)) {
    return "its lease was not renewed, because it relies on a power_fence_command, which this lock "
           "server lacks";
  }
  std::string cause = "it has no connection, so it has exited or is cut off";
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    if (peer.is_node() && peer.heartbeat.id == node_id) {
      cause = draft_.admits(peer.heartbeat)
                  ? fmt::format(
                        "its connection from {} is silent, so it is paused, overloaded, "
                        "powered off or cut off",
                        peer.stream->get_peer_name())
                  : fmt::format("it has been restarted at {}", peer.stream->get_peer_name());
    }
  }
  return fmt::format("no heartbeat within its lease of {} ms; {}",
                     to_milliseconds(context_.timing.lease), cause);
}

void NodeManager::check_deadlines() {
  // Reports the refusal even while no node asks to join.
  const bool is_volume_refused = has_lost_durable_record();
  update_silent_nodes();
  const Duration now = get_listening_time();
  if (!are_servers_available()) {
    last_server_fault_time_ = now;
  }
  if (!publisher_.has_lease() || draft_.view.needs_full_replay != 0) {
    return;
  }
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    if (slots_[node_id].is_busy) {
      continue;
    }
    const NodeState state = draft_.view.nodes[node_id].state;
    if (state == NodeState::kActive && now >= slots_[node_id].lease_end) {
      lease_expiry_counter.add();
      start_transition(node_id, recover_node(node_id, describe_lease_expiry(node_id)));
    } else if (state == NodeState::kActive && is_volume_refused && !slots_[node_id].is_fenced) {
      slots_[node_id].is_fenced = true;
      start_transition(node_id, discard_result(fence_slot(node_id)));
    } else if (state == NodeState::kRecovering) {
      resumed_recovery_counter.add();
      start_transition(node_id, recover_node(node_id, "its recovery was interrupted"));
    } else if (state == NodeState::kRejoining && has_missed_rejoin_deadline(slots_[node_id], now)) {
      spdlog::warn("node {} has not rejoined in time, and must reclaim its file locks", node_id);
      start_transition(node_id, release_file_locks(node_id));
    } else {
      update_reclaim_pause(node_id, now);
      update_file_lock_retention(node_id, now);
    }
  }
}

bool NodeManager::has_node_ended(uint32_t node_id) {
  return slots_[node_id].has_ended || context_.peers.has_node_ended(node_id);
}

void NodeManager::update_file_lock_retention(uint32_t node_id, Duration now) {
  NodeEntry& entry = draft_.view.nodes[node_id];
  if (entry.retains_file_locks != 0 &&
      (now >= slots_[node_id].file_lock_retention_end || has_node_ended(node_id))) {
    spdlog::info("releasing the file locks of node {}, which has {}", node_id,
                 has_node_ended(node_id) ? "ended" : "not returned");
    entry.retains_file_locks = 0;
    publisher_.request_write();
  }
}

void NodeManager::restart_reclaim_pause(uint32_t node_id) {
  const bool is_overdue = draft_.node_flags[node_id].recent_failure == kOverdueNode;
  slots_[node_id].reclaim_pause_end =
      get_listening_time() +
      (is_overdue ? context_.timing.max_overdue_time : context_.timing.max_reclaim_pause);
}

// A paused node opens no connection to a lock server that has restarted.
Task<> NodeManager::poll_array_connections() {
  const auto poll_node = [this](uint32_t node_id) -> Task<> {
    const Result<uint64_t> count = co_await context_.array.count_connections(node_id);
    slots_[node_id].has_array_connection = count.value_or(0) > 0;
  };
  while (true) {
    co_await sleep_for(context_.timing.peer_timeout);
    TaskScope polls;
    for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
      if (draft_.node_flags[node_id].recent_failure != 0 && !draft_.is_active(node_id) &&
          !context_.peers.is_node_connected_to_any_server(node_id) &&
          !context_.peers.has_node_exited(node_id)) {
        polls.spawn(poll_node(node_id));
      } else {
        slots_[node_id].has_array_connection = false;
      }
    }
    co_await polls.join();
  }
}

void NodeManager::update_reclaim_pause(uint32_t node_id, Duration now) {
  NodeFlags& flags = draft_.node_flags[node_id];
  if (flags.recent_failure == 0) {
    return;
  }
  Duration& pause_end = slots_[node_id].reclaim_pause_end;
  const bool was_connected = flags.recent_failure == kConnectedNode;
  if (draft_.is_active(node_id)) {
    pause_end = std::min(pause_end, now + context_.timing.lease);
  } else if (context_.peers.has_node_exited(node_id)) {
    // Its supervisor may start another process, which restores the references.
    flags.recent_failure = was_connected ? kGracePeriod : flags.recent_failure;
    pause_end = std::min(pause_end, now + context_.timing.max_reclaim_pause);
  } else if ((now >= pause_end || flags.recent_failure == kOverdueNode || was_connected) &&
             (slots_[node_id].has_array_connection ||
              context_.peers.is_node_connected_to_any_server(node_id))) {
    flags.recent_failure = kConnectedNode;
    restart_reclaim_pause(node_id);
  } else if (was_connected || (now >= pause_end && flags.recent_failure == kGracePeriod)) {
    // Another server's report does not say whether the connection has timed out or been closed.
    flags.recent_failure = was_connected ? kGracePeriod : kOverdueNode;
    restart_reclaim_pause(node_id);
  }
  if (now >= pause_end) {
    flags.recent_failure = 0;
  }
}

void NodeManager::start_transition(uint32_t node_id, Task<> transition) {
  slots_[node_id].is_busy = true;
  scope_.spawn(run_transition(node_id, std::move(transition)));
}

Task<> NodeManager::run_transition(uint32_t node_id, Task<> transition) {
  co_await transition;
  slots_[node_id].is_busy = false;
  admit_waiting_nodes();
}

// Saves the wait for the next heartbeat of a node whose slot has just become available.
void NodeManager::admit_waiting_nodes() {
  for (const auto& [peer_id, peer] : context_.peers.get_peers()) {
    const Heartbeat& heartbeat = peer.heartbeat;
    if (peer.is_node() && heartbeat.state == PeerState::kJoining &&
        heartbeat.id < context_.slot_count && !draft_.is_active(heartbeat.id) &&
        context_.peers.has_heartbeat_within(peer, context_.timing.recent_heartbeat_age)) {
      handle_heartbeat(heartbeat);
    }
  }
}

Task<> NodeManager::admit_node(Heartbeat heartbeat) {
  const uint32_t node_id = heartbeat.id;
  if (draft_.view.nodes[node_id].state == NodeState::kRejoining &&
      heartbeat.keeps_file_locks == 0) {
    draft_.node_flags[node_id].has_expired_file_locks = 1;
  }
  const Registration admission = co_await fence_slot(node_id);
  draft_.view.nodes[node_id] = {NodeState::kActive, admission.generation};
  draft_.join_tokens[node_id] = heartbeat.get_join_token();
  draft_.node_flags[node_id].relies_on_power_fence =
      heartbeat.clock.declared_mode != ClockMode::kContinuous && power_fencer_.is_configured() ? 1
                                                                                               : 0;
  slots_[node_id].confirmation = {};
  slots_[node_id].has_ended = false;
  extend_lease(heartbeat);
  if (draft_.node_flags[node_id].recent_failure == kConnectedNode) {
    draft_.node_flags[node_id].recent_failure = kOverdueNode;
  }
  co_await publisher_.commit_draft();
  slots_[node_id].lease_end = get_listening_time() + context_.timing.lease;
  slots_[node_id].is_fenced = false;
  admission_counter.add();
  spdlog::info("admitted node {} with generation {}", node_id, admission.generation);
}

Task<> NodeManager::remove_node(uint32_t node_id) {
  const Registration next = co_await fence_slot(node_id);
  draft_.view.nodes[node_id] = {NodeState::kAbsent, next.generation};
  draft_.join_tokens[node_id] = 0;
  NodeFlags& flags = draft_.node_flags[node_id];
  flags = {.has_expired_file_locks = flags.has_expired_file_locks};
  co_await publisher_.commit_draft();
  departure_counter.add();
  spdlog::info("node {} left", node_id);
}

Task<> NodeManager::recover_node(uint32_t node_id, std::string reason) {
  spdlog::warn("fencing node {} (generation {}): {}", node_id,
               draft_.view.nodes[node_id].generation, reason);
  RecoveryReport report(history_, {.node_id = node_id,
                                   .generation = draft_.view.nodes[node_id].generation,
                                   .coordinator = context_.server_id,
                                   .reason = FixedText<256>(reason)});
  draft_.node_flags[node_id].recent_failure = kGracePeriod;
  const uint32_t replayer = co_await replay_until_complete(node_id);
  co_await power_fence_node(node_id);
  // A live node may not yet have connected to a server that has just started.
  while (get_listening_time() < context_.timing.peer_timeout && !may_keep_file_locks(node_id)) {
    co_await sleep_for(context_.timing.tick_interval);
  }
  Slot& slot = slots_[node_id];
  restart_reclaim_pause(node_id);
  if (may_keep_file_locks(node_id)) {
    // Its waiters have already stalled for most of a lease if it is cut off from the array.
    slot.final_rejoin_deadline = get_listening_time() + context_.timing.peer_timeout;
    draft_.view.nodes[node_id].state = NodeState::kRejoining;
    co_await publisher_.commit_draft();
  } else {
    co_await release_file_locks(node_id);
  }
  report.finish(replayer);
}

Task<> NodeManager::release_file_locks(uint32_t node_id) {
  draft_.node_flags[node_id].has_expired_file_locks = 1;
  draft_.join_tokens[node_id] = 0;
  co_await publisher_.commit_draft();
  // A failed flush fails the connection, which ends the term.
  while (!co_await context_.array.flush()) {
    co_await sleep_for(context_.timing.record_interval);
  }
  draft_.view.nodes[node_id].state = NodeState::kAbsent;
  draft_.view.nodes[node_id].retains_file_locks = has_node_ended(node_id) ? 0 : 1;
  slots_[node_id].file_lock_retention_end =
      get_listening_time() + context_.timing.file_lock_retention;
  co_await publisher_.commit_draft();
}

Task<> NodeManager::recover_volume(const char* reason) {
  // A candidate that loses the election must not fence the winner's nodes or replayer.
  co_await publisher_.commit_draft();
  std::optional<RecoveryReport> report;
  if (reason != nullptr) {
    spdlog::warn("all nodes are fenced: {}", reason);
    report.emplace(history_, RecoveryEntry{.node_id = RecoveryEntry::kAllNodes,
                                           .coordinator = context_.server_id,
                                           .reason = FixedText<256>(reason)});
  }
  if (draft_.has_unfenced_nodes != 0) {
    TaskScope fence_scope;
    for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
      fence_scope.spawn(discard_result(fence_slot(node_id)));
    }
    co_await fence_scope.join();
    draft_.has_unfenced_nodes = 0;
  }
  co_await restore_journals();
  draft_.has_stale_leases = 0;
  const uint32_t replayer = co_await replay_until_complete(std::nullopt);
  co_await power_fence_former_members();
  full_replay_end_time_ = get_time();
  publisher_.request_flush();
  for (check_marks(); find_missing_saves(draft_.view); check_marks()) {
    co_await sleep_for(context_.timing.min_view_interval);
  }
  if (report) {
    report->finish(replayer);
  }
  full_replay_counter.add();
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    restart_reclaim_pause(node_id);
    slots_[node_id].final_rejoin_deadline =
        get_listening_time() + context_.timing.max_reclaim_pause;
  }
  draft_.view.needs_full_replay = 0;
  publisher_.request_write();
  admit_waiting_nodes();
}

// Returns once all stale leases have ended. The restorations share the slot of the full replay,
// whose fence therefore ends any that is late.
Task<> NodeManager::restore_journals() {
  stale_lease_wait_counter.add(draft_.has_stale_leases);
  const Instant start_time = get_time();
  const Registration registration = co_await fence_slot(kFullReplaySlot);
  co_await publisher_.commit_draft();
  co_await dispatcher_.restore_journals(registration, [this] {
    return std::ranges::any_of(
        slots_, [now = get_listening_time()](const Slot& slot) { return now < slot.lease_end; });
  });
  spdlog::info("the nodes verified their journals, and their leases ended, in {} ms",
               to_milliseconds(get_time() - start_time));
}

Task<> NodeManager::power_fence_node(uint32_t node_id) {
  slots_[node_id].has_ended = co_await power_fencer_.fence_node(
      node_id, slots_[node_id].confirmation.get_confirmed_send_time_ns());
  draft_.node_flags[node_id].relies_on_power_fence = 0;
}

Task<> NodeManager::power_fence_former_members() {
  TaskScope fence_scope;
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    if (draft_.view.nodes[node_id].state != NodeState::kAbsent) {
      fence_scope.spawn(power_fence_node(node_id));
    }
  }
  co_await fence_scope.join();
  for (uint32_t node_id = 0; node_id < context_.slot_count; ++node_id) {
    fence_scope.spawn(power_fencer_.fence_earlier_incarnation(node_id));
  }
  co_await fence_scope.join();
}

Task<uint32_t> NodeManager::replay_until_complete(std::optional<uint32_t> node_id) {
  const std::string subject =
      node_id ? fmt::format("the journal of node {}", *node_id) : "all journals";
  const Instant start_time = get_time();
  Duration retry_delay = context_.timing.min_view_interval;
  while (true) {
    const Registration registration = co_await fence_slot(get_replay_slot(node_id));
    if (node_id) {
      draft_.view.nodes[*node_id] = {NodeState::kRecovering, registration.generation};
    }
    co_await publisher_.commit_draft();
    const Instant dispatch_time = get_time();
    const Result<uint32_t> replayer =
        co_await dispatcher_.dispatch_ticket({registration, node_id ? *node_id : kAllJournals});
    if (replayer) {
      spdlog::info("node {} replayed {} in {} ms; recovery took {} ms", *replayer, subject,
                   to_milliseconds(get_time() - dispatch_time),
                   to_milliseconds(get_time() - start_time));
      co_return *replayer;
    }
    replay_retry_counter.add();
    spdlog::warn("replay of {} will be reassigned: {}", subject, replayer.error().to_string());
    co_await sleep_for(retry_delay);
    retry_delay = std::min(2 * retry_delay, context_.timing.peer_timeout);
  }
}

// Retries until it succeeds. If the connection has failed, the coordinator is about to end.
Task<Registration> NodeManager::fence_slot(uint32_t slot) {
  while (true) {
    if (publisher_.has_lease()) {
      const Result<Registration> registration = co_await context_.array.fence(slot);
      if (registration) {
        co_return *registration;
      }
      spdlog::error("cannot fence slot {}: {}", slot, registration.error().to_string());
    }
    co_await sleep_for(context_.timing.record_interval);
  }
}

}  // namespace tandemfs
