// A lease ends by its holder's clock. A machine that is stopped together with its clock therefore
// resumes with a lease that the coordinator has seen expire, and answers from its caches. The
// array's fence rejects only its writes.
//
// Invariant: fence_node returns only if the machine has been powered off since the expulsion, or is
// known to answer nothing under that admission. No progress is recorded: the node keeps its locks
// until fence_node returns, so a successor calls it again.

#include "membership/power_fencer.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "format/journal_format.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

Counter success_counter("membership.power_fences");
Counter failure_counter("membership.power_fence_failures");

bool has_given_up_admission(const Heartbeat& heartbeat, uint32_t join_token) {
  return heartbeat.has_abandoned(join_token) ||
         (heartbeat.state == PeerState::kLeaving && heartbeat.get_join_token() == join_token);
}

}  // namespace

void PowerFencer::handle_heartbeat(const Heartbeat& heartbeat) {
  NodeReport& report = reports_[heartbeat.id];
  const uint32_t join_token = publisher_.get_draft().join_tokens[heartbeat.id];
  if (has_given_up_admission(heartbeat, join_token)) {
    report.abandoned_join_token = join_token;
  }
  UnadmittedProcess& process = report.unadmitted_process;
  const ViewVersion view_version(heartbeat.view_boot_id, heartbeat.view_epoch);
  if (heartbeat.state != PeerState::kMember && view_version > inherited_view_version_ &&
      view_version >= process.view_version) {
    const Instant send_time{Duration(heartbeat.send_time_ns)};
    process = {heartbeat.instance, view_version,
               process.instance == heartbeat.instance ? process.first_send_time : send_time,
               send_time, heartbeat.machine};
  }
}

// Requires that the unadmitted process knows the expulsion. The admitted one may still exist beside
// it, and trusts its lease by their common clock, which goes back only in a reboot. No earlier
// coordinator has confirmed a heartbeat that was sent after first_send_time.
bool PowerFencer::has_trusted_lease_ended(uint32_t node_id, const EndedAdmission& admission) const {
  const Instant confirmed_send_time = admission.confirmed_send_time;
  const UnadmittedProcess& process = reports_[node_id].unadmitted_process;
  return !admission.may_trust_lease || process.last_send_time < confirmed_send_time ||
         process.last_send_time >= std::max(process.first_send_time, confirmed_send_time) +
                                       apply_drift_margin(context_.timing.lease);
}

bool PowerFencer::has_reported_abandonment(uint32_t node_id, uint32_t join_token) const {
  const NodeReport& report = reports_[node_id];
  // The node may have exited before this term, while the block server was down.
  const auto ends_admission = [&](const Heartbeat& heartbeat) {
    return has_given_up_admission(heartbeat, join_token);
  };
  const auto refused = context_.peers.find_admission_report(node_id, Duration::max());
  return report.abandoned_join_token == join_token || (refused && ends_admission(*refused)) ||
         std::ranges::any_of(context_.peers.list_final_heartbeats(node_id), ends_admission);
}

// False also if no lock server has told this one where the admitted process ran.
bool PowerFencer::is_successor_on_same_machine(uint32_t node_id, uint32_t join_token) const {
  const MachineIdentity& machine = reports_[node_id].unadmitted_process.machine;
  return std::ranges::any_of(context_.peers.list_final_heartbeats(node_id),
                             [&](const Heartbeat& heartbeat) {
                               return heartbeat.get_join_token() == join_token &&
                                      heartbeat.machine.is_same_machine(machine);
                             });
}

// A node serves nothing before it has opened its journal, which a fenced one can no longer do.
Task<bool> PowerFencer::has_unmounted(uint32_t node_id) {
  const Result<Bytes> sector = co_await context_.array.read(
      context_.superblock.get_journal_header_address(node_id), kSectorBytes);
  const Result<JournalHeader> header =
      decode_journal_header(context_.superblock, node_id, sector.value_or(Bytes(kSectorBytes)));
  co_return header.has_value() && header->has_unmounted != 0;
}

Task<bool> PowerFencer::fence_node(uint32_t node_id, int64_t confirmed_send_time_ns) {
  if (!is_configured() && !relies_on_power_fence(node_id)) {
    co_return false;
  }
  if (co_await has_unmounted(node_id)) {
    spdlog::info("node {} is not powered off, because it has unmounted", node_id);
    co_return true;
  }
  co_return co_await fence_admission(
      node_id, {publisher_.get_draft().join_tokens[node_id], relies_on_power_fence(node_id),
                Instant(Duration(confirmed_send_time_ns))});
}

// The journal header is no evidence here, because it is that of the backup.
Task<> PowerFencer::fence_earlier_incarnation(uint32_t node_id) {
  const std::optional<Heartbeat> member = context_.peers.find_last_member(node_id);
  if (is_configured() && member && member->incarnation < context_.incarnation) {
    co_await fence_admission(node_id, {member->get_join_token(), true, Instant::min()});
  }
}

Task<bool> PowerFencer::fence_admission(uint32_t node_id, EndedAdmission admission) {
  const MembershipTiming& timing = context_.timing;
  const View& view = publisher_.get_written_record().view;
  const ViewVersion expulsion_version(view.boot_id, view.epoch);
  // A running process reports that view within the first delay.
  Instant attempt_time = get_time() + timing.recent_heartbeat_age;
  while (!has_reported_abandonment(node_id, admission.join_token)) {
    // A process on the same machine that knows the expulsion shows that this
    // machine runs, which a delayed heartbeat from before the admission does not.
    const bool is_running =
        reports_[node_id].unadmitted_process.view_version >= expulsion_version &&
        is_successor_on_same_machine(node_id, admission.join_token);
    if (is_running && has_trusted_lease_ended(node_id, admission)) {
      co_return false;
    }
    // A node of another protocol version gets no view, and learns of the fence from the array.
    const auto refused = context_.peers.find_admission_report(node_id, timing.peer_timeout);
    const bool is_refused = refused && refused->get_join_token() == admission.join_token;
    const Duration delay = is_running || is_refused ? 2 * timing.lease : Duration::zero();
    // A successor may already have readmitted the node.
    if (get_time() < attempt_time + delay || !publisher_.has_lease()) {
      co_await sleep_for(timing.tick_interval);
      continue;
    }
    const Status status = co_await power_off_node(node_id);
    if (status) {
      co_return true;
    }
    failure_counter.add();
    spdlog::error("power fence of node {} failed; its locks stay held, retrying in {} ms: {}",
                  node_id, to_milliseconds(timing.planned_change_scale),
                  status.error().to_string());
    attempt_time = get_time() + timing.planned_change_scale;
  }
  co_return false;
}

Task<Status> PowerFencer::power_off_node(uint32_t node_id) {
  if (!is_configured()) {
    co_return make_error(ENOTSUP,
                         "it was admitted by a lock server with a power_fence_command; set that on "
                         "this one too, or start the node again on the same machine");
  }
  const PowerFence& fence = context_.power_fence;
  spdlog::warn("powering off node {}, which has not confirmed the end of its admission", node_id);
  const Instant start_time = get_time();
  const std::optional<Heartbeat> member = context_.peers.find_last_member(node_id);
  const std::optional<Status> status =
      co_await run_with_timeout(fence.power_off(node_id), fence.timeout);
  CO_TRY(status.value_or(
      make_error(ETIMEDOUT, fmt::format("timed out after {} ms", to_milliseconds(fence.timeout)))));
  success_counter.add();
  if (member) {
    context_.peers.record_power_off(*member);
  }
  spdlog::info("powered off node {} in {} ms", node_id, to_milliseconds(get_time() - start_time));
  co_return Status();
}

}  // namespace tandemfs
