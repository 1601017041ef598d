#include "membership/election.h"

#include <spdlog/spdlog.h>

#include "membership/mark_quorum.h"

namespace tandemfs {
namespace {

// Timeouts are counted in polls, one for each MembershipTiming::record_interval, so that a pause
// of this process or of the array does not count as the coordinator's silence.
constexpr uint32_t kDisconnectedTimeoutPolls = 3;
constexpr uint32_t kTimeoutPolls = 8;
constexpr uint32_t kIsolatedCandidateTimeoutPolls = 16;
constexpr uint32_t kIsolatedCoordinatorPolls = 3;
// Longer than a node needs to reconnect to a reachable coordinator.
constexpr uint32_t kBrokenLinkPolls = 14;
// Writes by a conflicting coordinator that prove that it is alive.
constexpr uint32_t kConflictWriteCount = 3;

// Whether a node may hold a lease that was granted with the settings of `record`, and is longer
// than `lease`.
bool may_have_longer_leases(const ViewRecord& record, Duration lease) {
  return Duration(record.settings.lease_ns) > lease &&
         (record.has_stale_leases != 0 || record.count_active_nodes() > 0);
}

}  // namespace

struct Election::Observation : Predecessor {
  uint32_t unchanged_poll_count = 0;
  uint32_t isolated_poll_count = 0;
  uint32_t broken_link_poll_count = 0;
  uint32_t conflict_write_count = 0;
};

Task<Result<Predecessor>> Election::wait_for_takeover() {
  Observation observation;
  while (true) {
    CO_TRY(co_await poll_record(observation));
    CO_TRY(check_compatibility(observation));
    const char* reason = context_.is_handing_over ? nullptr : find_takeover_reason(observation);
    const bool do_marks_permit = check_marks(observation);
    if (reason == nullptr || has_lost_durable_record(observation)) {
      co_await context_.peers.wait_for_resignation(context_.timing.record_interval);
    } else if (!do_marks_permit) {
      const Instant poll_time = get_time() + context_.timing.record_interval;
      while (get_time() < poll_time && !check_marks(observation)) {
        co_await sleep_for(context_.timing.min_view_interval);
      }
    } else if (is_registered_) {
      spdlog::info("lock server {} stands for coordinator: {}", context_.server_id, reason);
      co_return static_cast<Predecessor&&>(observation);
    } else {
      // Registration is deferred until now, so that a duplicate process does not fence the
      // original. The fence takes a flush time, so the record is read again afterwards.
      const Registration registration =
          CO_TRY(co_await context_.array.fence(kFirstLockServerSlot + context_.server_id));
      CO_TRY(co_await context_.array.register_writer(registration));
      is_registered_ = true;
    }
  }
}

Task<Status> Election::poll_record(Observation& observation) {
  Bytes block = CO_TRY(co_await context_.array.read(kViewRecordOffset, kBlockBytes));
  if (block == observation.block) {
    ++observation.unchanged_poll_count;
  } else {
    observation.unchanged_poll_count = 0;
    observation.record = decode_view_record(block, context_.volume_id);
    observation.salvaged_record = observation.record.value_or(
        salvage_view_record(block, context_.settings, context_.array.get_boot_id()));
    context_.marks.check_record(observation.salvaged_record);
    observation.block = std::move(block);
    // The write started before this read completed.
    const Duration recorded_lease(observation.record ? observation.record->settings.lease_ns : 0);
    observation.lease_horizon = get_time() + std::max(context_.timing.lease, recorded_lease);
  }
  if (const auto& record = observation.record) {
    const bool is_coordinator_isolated =
        is_isolated(record->heard_node_count, context_.peers.count_responsive_nodes());
    observation.isolated_poll_count =
        is_coordinator_isolated ? observation.isolated_poll_count + 1 : 0;
    const bool hears_more_nodes =
        context_.peers.count_responsive_nodes() > record->heard_node_count;
    observation.broken_link_poll_count =
        hears_more_nodes ? observation.broken_link_poll_count + 1 : 0;
    if (record->view.boot_id == context_.array.get_boot_id() &&
        record->settings == context_.settings) {
      context_.views.offer_view(record->view);
    }
  }
  co_return Status();
}

Status Election::check_compatibility(Observation& observation) {
  if (!observation.record || observation.unchanged_poll_count > 0) {
    return {};
  }
  const ViewRecord& record = *observation.record;
  const bool has_same_id =
      record.view.coordinator == context_.server_id &&
      record.view.lock_server_instances[context_.server_id] != context_.instance;
  if (!has_same_id && record.settings == context_.settings) {
    observation.conflict_write_count = 0;
  } else if (++observation.conflict_write_count > kConflictWriteCount) {
    is_refused_ = true;
    return tl::unexpected(has_same_id ? make_duplicate_id_error(false, context_.server_id)
                                      : make_settings_error(context_.settings, record.settings));
  }
  return {};
}

bool Election::has_lost_durable_record(const Observation& observation) {
  const std::optional<ViewRecord>& record = observation.record;
  if (!record || record->view.boot_id == context_.array.get_boot_id()) {
    return false;
  }
  return context_.peers.report_lost_record(
      [&](RecordVersion version) { return version > record->get_version(); });
}

bool Election::check_marks(const Observation& observation) {
  const ViewRecord& record = observation.salvaged_record;
  std::optional<MarkProblem> problem = find_lost_mark(context_, record);
  if (!problem && record.view.boot_id != context_.array.get_boot_id() &&
      !have_all_voters_reported(context_, record)) {
    if (get_time() < report_deadline_) {
      return false;
    }
    problem = find_missing_reports(context_, record);
  }
  context_.marks.set_problem(problem);
  // In a boot that has begun, the coordinator fences the nodes for a refusal.
  return !problem || record.view.boot_id == context_.array.get_boot_id();
}

const char* Election::find_takeover_reason(const Observation& observation) {
  if (!observation.record) {
    return "the view record is torn or corrupt";
  }
  const ViewRecord& record = *observation.record;
  if (record.view.boot_id != context_.array.get_boot_id()) {
    // The first write replaces the recorded lease, so a successor would not wait for it.
    return may_have_longer_leases(record, context_.timing.lease) &&
                   get_time() < observation.lease_horizon
               ? nullptr
               : "no view has been published since the block server started";
  }
  const uint64_t coordinator_instance = record.view.lock_server_instances[record.view.coordinator];
  if (coordinator_instance == context_.instance) {
    return "it was the coordinator before it reconnected to the block server";
  }
  if (record.settings != context_.settings) {
    // The other process writes at an interval that follows from its own lease.
    const Duration unchanged_time =
        observation.unchanged_poll_count * context_.timing.record_interval;
    return unchanged_time > Duration(record.settings.lease_ns)
               ? "a coordinator with other settings has stopped"
               : nullptr;
  }
  if (record.has_resigned != 0) {
    return "the coordinator has resigned";
  }
  if (observation.isolated_poll_count >= kIsolatedCoordinatorPolls) {
    return "the coordinator is cut off from most nodes";
  }
  if (observation.broken_link_poll_count >= kBrokenLinkPolls) {
    return "a node cannot reach the coordinator";
  }
  uint32_t timeout_polls = kTimeoutPolls;
  if (record.count_active_nodes() > 0 &&
      is_isolated(context_.peers.count_responsive_nodes(), record.heard_node_count)) {
    timeout_polls = kIsolatedCandidateTimeoutPolls;
  } else if (!context_.peers.is_lock_server_responsive(coordinator_instance)) {
    timeout_polls = kDisconnectedTimeoutPolls;
  }
  return observation.unchanged_poll_count >= timeout_polls
             ? "the coordinator has stopped renewing its lease"
             : nullptr;
}

}  // namespace tandemfs
