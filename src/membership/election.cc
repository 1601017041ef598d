#include "membership/election.h"

#include <spdlog/spdlog.h>

#include "membership/mark_quorum.h"

namespace tandemfs {
namespace {

// Writes by a conflicting coordinator that prove that it is alive.
constexpr uint32_t kConflictWriteCount = 3;

// Whether a node may hold a lease that was granted with the settings of `record`, and is longer
// than `lease`.
bool may_have_longer_leases(const ViewRecord& record, Duration lease) {
  return Duration(record.settings.lease_ns) > lease &&
         (record.has_stale_leases != 0 || record.count_active_nodes() > 0);
}

// A slow link to the array also delays the record, but not the coordinator's heartbeats.
Fitness get_coordinator_fitness(ServerContext& context, const ViewRecord& record) {
  Fitness fitness = record.coordinator_fitness;
  for (const auto& [peer_id, peer] : context.peers.get_peers()) {
    if (peer.is_lock_server() &&
        peer.heartbeat.instance == record.view.lock_server_instances[record.view.coordinator] &&
        context.peers.has_heartbeat_within(peer, context.timing.recent_heartbeat_age)) {
      fitness.array_round_trip_ms = peer.heartbeat.fitness.array_round_trip_ms;
    }
  }
  return fitness;
}

// Returns why a running coordinator is replaced, and for how long that reason must have lasted.
std::pair<const char*, Duration> get_challenge(const ViewRecord& record, Advantage advantage,
                                               const MembershipTiming& timing) {
  if (record.has_resigned != 0) {
    return {"the coordinator has resigned", Duration::zero()};
  }
  switch (advantage) {
    case Advantage::kIsNotIsolated:
      return {"the coordinator is cut off from most nodes", timing.unfit_coordinator_timeout};
    case Advantage::kCanRenewLeases:
      return {"the coordinator's round trip to the block server is too long to renew leases",
              timing.unfit_coordinator_timeout};
    case Advantage::kHearsMoreNodes:
      return {"a node cannot reach the coordinator", timing.broken_link_timeout};
    default:
      return {"most nodes find the coordinator slow", Duration::zero()};
  }
}

}  // namespace

struct Election::Observation : Predecessor {
  // By `clock_`: the latest poll, and the first that read `block`.
  Duration poll_time{};
  Duration change_time{};
  std::optional<Duration>
      reason_start_time;                   // The first of the latest polls with a takeover reason.
  bool has_changed = false;                // At the latest poll.
  Advantage advantage = Advantage::kNone;  // Of this server over the coordinator.
  uint32_t conflict_write_count = 0;
};

Task<Result<Predecessor>> Election::wait_for_takeover() {
  Observation observation;
  while (true) {
    const Instant next_poll_time = get_time() + context_.timing.record_interval;
    CO_TRY(co_await poll_record(observation));
    CO_TRY(check_compatibility(observation));
    const char* reason = context_.is_exiting ? nullptr : find_takeover_reason(observation);
    if (reason == nullptr) {
      observation.reason_start_time.reset();
    } else if (should_defer_to_rival(observation)) {
      reason = nullptr;
    }
    const bool do_marks_permit = check_marks(observation);
    if (reason == nullptr || has_lost_durable_record(observation)) {
      co_await context_.peers.wait_for_resignation(
          std::max(next_poll_time - get_time(), Duration::zero()));
    } else if (!do_marks_permit) {
      while (get_time() < next_poll_time && !check_marks(observation)) {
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
  observation.poll_time = clock_.get_elapsed();
  observation.has_changed = block != observation.block;
  if (observation.has_changed) {
    observation.change_time = observation.poll_time;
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
    // With this margin, round trips near the limit do not make the role alternate. With the peak,
    // neither does the luck of single pings when all processes lack CPU time.
    Fitness fitness = context_.get_fitness();
    fitness.set_array_round_trip(context_.array_prober.get_peak_round_trip());
    fitness.set_array_round_trip(2 * fitness.get_array_round_trip());
    observation.advantage =
        find_advantage(fitness, get_coordinator_fitness(context_, *record), context_.timing);
    const bool is_challenged =
        record->has_resigned != 0 || observation.advantage != Advantage::kNone;
    challenge_start_time_ =
        is_challenged
            ? std::optional(challenge_start_time_.value_or(context_.peers.get_listening_time()))
            : std::nullopt;
    if (record->view.boot_id == context_.array.get_boot_id() &&
        record->settings == context_.settings) {
      context_.views.offer_view(record->view);
    }
  }
  co_return Status();
}

Status Election::check_compatibility(Observation& observation) {
  if (!observation.record || !observation.has_changed) {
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
  // A version of the current boot can be later than a record that was read a moment before.
  return context_.peers.report_lost_record([&](RecordVersion version) {
    return version.boot_id != context_.array.get_boot_id() && version > record->get_version();
  });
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
  const Duration unchanged_time = observation.poll_time - observation.change_time;
  if (record.settings != context_.settings) {
    // The other process writes at an interval that follows from its own lease.
    return unchanged_time > Duration(record.settings.lease_ns)
               ? "a coordinator with other settings has stopped"
               : nullptr;
  }
  const MembershipTiming& timing = context_.timing;
  if (challenge_start_time_) {
    const auto [reason, timeout] = get_challenge(record, observation.advantage, timing);
    if (context_.peers.get_listening_time() - *challenge_start_time_ >= timeout) {
      return reason;
    }
  }
  Duration timeout = timing.silent_coordinator_timeout;
  if (record.count_active_nodes() > 0 && is_isolated(context_.peers.count_responsive_nodes(),
                                                     record.coordinator_fitness.heard_node_count)) {
    timeout = timing.isolated_candidate_timeout;
  } else if (!context_.peers.is_lock_server_responsive(coordinator_instance)) {
    timeout = timing.unfit_coordinator_timeout;
  }
  return unchanged_time >= timeout ? "the coordinator has stopped renewing its lease" : nullptr;
}

bool Election::should_defer_to_rival(Observation& observation) {
  observation.reason_start_time = observation.reason_start_time.value_or(observation.poll_time);
  const View& view = observation.salvaged_record.view;
  // The first coordinator of a boot is replaced later if necessary. All nodes wait for it.
  if (view.boot_id != context_.array.get_boot_id() ||
      observation.poll_time - *observation.reason_start_time >= context_.timing.rival_precedence) {
    return false;
  }
  const uint64_t coordinator_instance = view.lock_server_instances[view.coordinator];
  const Fitness fitness = context_.get_fitness();
  return std::ranges::any_of(context_.peers.get_peers(), [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_lock_server() && peer.heartbeat.instance != coordinator_instance &&
           peer.heartbeat.is_exiting == 0 &&
           context_.peers.has_heartbeat_within(peer, context_.timing.recent_heartbeat_age) &&
           find_advantage(peer.heartbeat.fitness, fitness, context_.timing) != Advantage::kNone;
  });
}

}  // namespace tandemfs
