#include "membership/standby_monitor.h"

#include <spdlog/spdlog.h>

#include "block/storage/volume_ownership.h"
#include "membership/standby_witness.h"

namespace tandemfs {
namespace {

Task<Result<StandbyReport>> exchange_query(Stream& stream, StandbyQuery query) {
  send_membership_message(stream, MembershipMessage::kStandbyQuery, query);
  const Frame frame = CO_TRY(co_await receive_frame(stream));
  if (const auto report =
          decode_membership_message<StandbyReport>(frame, MembershipMessage::kStandbyReport)) {
    co_return *report;
  }
  co_return make_error(EPROTO, fmt::format("malformed frame of type {} and {} bytes", frame.type,
                                           frame.payload.size()));
}

std::optional<RecordVersion> get_record_version(const SharedVolumeState& state) {
  return state.view_record ? std::optional(state.view_record->get_version()) : std::nullopt;
}

}  // namespace

StandbyMonitor::StandbyMonitor(Network& network, ClusterConfig config, const Endpoint& address,
                               std::function<Result<SharedVolumeState>()> read_volume,
                               std::function<Status(Durability)> probe_writes)
    : network_(network),
      config_(std::move(config)),
      timing_{config_.lease},
      read_volume_(std::move(read_volume)),
      probe_writes_(std::move(probe_writes)),
      query_{.address = FixedText<128>(address.to_string()),
             .obstacle = FixedText<384>("it has just started")},
      reports_(config_.lock_servers.size()) {
  for (uint32_t server_id = 0; server_id < reports_.size(); ++server_id) {
    scope_.spawn(poll_lock_server(server_id));
  }
}

Task<TakeoverCause> StandbyMonitor::wait_for_takeover() {
  while (true) {
    co_await sleep_for(timing_.standby_poll_interval);
    const Result<SharedVolumeState> state = read_volume_();
    if (!state) {
      publish_obstacle(state.error().to_string());
      continue;
    }
    track_progress(*state);
    std::string obstacle = find_obstacle(*state);
    if (obstacle.empty()) {
      obstacle = find_write_obstacle();
    }
    publish_obstacle(obstacle.empty() ? takeover_error_ : obstacle);
    if (!obstacle.empty()) {
      continue;
    }
    if (!state->needs_fence() && takeover_error_.empty()) {
      co_return TakeoverCause::kReleased;
    }
    if (const std::optional<TakeoverCause> cause = find_takeover_cause(*state)) {
      earliest_takeover_time_ = get_time() + timing_.standby_timeout;
      co_return state->needs_fence() ? *cause : TakeoverCause::kReleased;
    }
  }
}

std::optional<TakeoverCause> StandbyMonitor::find_takeover_cause(const SharedVolumeState& state) {
  const Instant now = get_time();
  // What has delayed this host's access may have delayed the owner too.
  if (now < std::max(earliest_takeover_time_, stall_time_ + timing_.standby_timeout)) {
    return std::nullopt;
  }
  const ServerMask voters = get_voters(state);
  if (now >= progress_time_ + timing_.standby_timeout &&
      has_majority(voters, select_witnesses(timing_.standby_timeout))) {
    return TakeoverCause::kSilentOwner;
  }
  const ServerMask witnesses = select_witnesses_of_fault();
  if (!has_majority(voters, witnesses)) {
    return std::nullopt;
  }
  const OwnerFault fault = reports_[std::countr_zero(witnesses)].owner_fault;
  if (fault != OwnerFault::kUnwritable && fault != OwnerFault::kSlow) {
    return TakeoverCause::kUnreachableOwner;
  }
  if (!probe_durable_writes()) {
    return std::nullopt;
  }
  return fault == OwnerFault::kSlow ? TakeoverCause::kSlowOwner : TakeoverCause::kUnwritableOwner;
}

bool StandbyMonitor::probe_durable_writes() {
  const Instant start_time = get_time();
  probe_status_ = probe_writes_(Durability::kDurable);
  if (!probe_status_ || get_time() - start_time > timing_.standby_timeout / 4) {
    delay_time_ = get_time();
    return false;
  }
  return true;
}

std::string StandbyMonitor::find_write_obstacle() {
  if (get_time() >= next_probe_time_) {
    probe_status_ = probe_writes_(Durability::kVolatile);
    next_probe_time_ = get_time() + timing_.standby_timeout;
  }
  return probe_status_ ? std::string() : probe_status_.error().to_string();
}

Task<> StandbyMonitor::poll_lock_server(uint32_t server_id) {
  for (;; co_await sleep_for(timing_.standby_poll_interval)) {
    const auto stream = co_await run_with_timeout(
        connect_to_service(network_, config_.lock_servers[server_id], Service::kMembership),
        timing_.standby_timeout / 2);
    while (stream && *stream) {
      const Instant query_time = get_time();
      const auto report =
          co_await run_with_timeout(exchange_query(***stream, query_), timing_.standby_timeout / 2);
      if (!report || !*report) {
        break;
      }
      const HighWaterMark& previous_mark = reports_[server_id].mark;
      const HighWaterMark& mark = (*report)->mark;
      if (previous_state_ && previous_mark != HighWaterMark() && mark > previous_mark &&
          mark.incarnation < previous_state_->incarnation) {
        copy_incarnation_ = previous_state_->incarnation;
      }
      const bool is_late = get_time() - query_time > get_max_delay();
      reports_[server_id] = {**report, query_time,
                             is_late ? get_time() : reports_[server_id].delay_time};
      co_await sleep_for(timing_.standby_poll_interval);
    }
    reports_[server_id] = {{}, Instant::min(), get_time()};
  }
}

void StandbyMonitor::track_progress(const SharedVolumeState& state) {
  const Instant now = get_time();
  if (state.view_record && state.view_record->settings.lease_ns > 0) {
    timing_ = {Duration(state.view_record->settings.lease_ns)};
  }
  const Duration poll_duration = now - std::exchange(previous_poll_time_, now);
  if (poll_duration > timing_.standby_poll_interval + get_max_delay()) {
    delay_time_ = now;
  }
  if (poll_duration > timing_.standby_timeout / 2) {
    stall_time_ = now;
  }
  if (!previous_state_ || !is_same_host_boot(previous_state_->owner, state.owner) ||
      previous_state_->replay_progress != state.replay_progress) {
    // A new owner may wait for its predecessor's lease, and replays the log, before it serves. One
    // that stops syncs the device after it has served.
    earliest_takeover_time_ = now + kTakeoverDelay + timing_.standby_timeout;
  } else if (get_record_version(*previous_state_) != get_record_version(state)) {
    progress_time_ = now;
    if (!has_majority(get_voters(state), select_witnesses_of_fault())) {
      earliest_takeover_time_ = now;
      takeover_error_.clear();
    }
  }
  if (previous_state_ && previous_state_->owner_probe != state.owner_probe) {
    owner_write_time_ = now;
  }
  previous_state_ = state;
}

ServerMask StandbyMonitor::get_voters(const SharedVolumeState& state) const {
  const ServerMask configured =
      (get_server_bit(reports_.size()) - 1) & ~config_.retired_server_mask;
  const ServerMask voters = state.view_record ? state.view_record->view.voter_mask & configured : 0;
  return voters != 0 ? voters : configured;
}

ServerMask StandbyMonitor::select_witnesses(Duration min_silence) const {
  ServerMask mask = 0;
  for (uint32_t server_id = 0; server_id < reports_.size(); ++server_id) {
    const TimedReport& report = reports_[server_id];
    if (report.query_time > get_time() - timing_.standby_timeout / 2 &&
        Duration(report.owner_silence_ns) >= min_silence) {
      mask |= get_server_bit(server_id);
    }
  }
  return mask;
}

ServerMask StandbyMonitor::select_witnesses_of_fault() const {
  ServerMask mask = 0;
  for (const uint32_t server_id : list_server_ids(select_witnesses(Duration::zero()))) {
    mask |= is_fault_confirmed(reports_[server_id]) ? get_server_bit(server_id) : 0;
  }
  return mask;
}

bool StandbyMonitor::is_fault_confirmed(const TimedReport& report) const {
  const Instant window_start_time = get_time() - get_partial_fault_timeout(timing_) / 2;
  switch (report.owner_fault) {
    case OwnerFault::kUnreachableForMostNodes:
    case OwnerFault::kUnreachableForSomeNodes:
      return true;
    case OwnerFault::kUnwritable:
      // If the owner passes the same probe as this host, the array lacks space or rejects a block.
      return std::max({delay_time_, progress_time_, owner_write_time_}) < window_start_time;
    case OwnerFault::kSlow:
      return std::max(delay_time_, report.delay_time) < window_start_time;
    default:
      return false;
  }
}

bool StandbyMonitor::is_restored_copy(const SharedVolumeState& state) const {
  const ServerMask witnesses = select_witnesses(Duration::zero());
  const ServerMask silent_mask = select_witnesses(timing_.standby_timeout);
  bool is_original_served = false;
  for (const uint32_t server_id : list_server_ids(witnesses)) {
    const StandbyReport& report = reports_[server_id];
    if (report.volume_id == 0) {
      continue;
    }
    if (report.mark.incarnation >= state.incarnation) {
      return false;
    }
    is_original_served |= (silent_mask & get_server_bit(server_id)) == 0;
  }
  // The original's owner may stop or fail later.
  return is_original_served || copy_incarnation_ == state.incarnation;
}

std::string StandbyMonitor::find_obstacle(const SharedVolumeState& state) const {
  const ServerMask witnesses = select_witnesses(Duration::zero());
  // The owner of another volume or of the original of a copy must not be fenced.
  for (const uint32_t server_id : list_server_ids(witnesses)) {
    const StandbyReport& report = reports_[server_id];
    if (report.volume_id != 0 && report.volume_id != state.volume_id) {
      return "its device holds another volume than the lock servers use";
    }
    if (state.view_record &&
        report.mark > HighWaterMark{state.incarnation, state.view_record->get_version()}) {
      return "its device holds an earlier copy of the volume";
    }
  }
  if (is_restored_copy(state)) {
    return "its device holds a restored copy, and the lock servers use the original";
  }
  if (state.needs_fence() && (!state.owner.is_valid() || state.owner.accepts_standby == 0)) {
    return fmt::format("the owner, {}, is not a block server with two addresses in block_server",
                       state.owner.describe_owner());
  }
  if (const ServerMask voters = get_voters(state); !has_majority(voters, witnesses)) {
    return fmt::format(
        "it needs a majority of the lock servers [{}], and [{}] do not answer it or have one "
        "address in block_server",
        fmt::join(list_server_ids(voters), ", "),
        fmt::join(list_server_ids(voters & ~witnesses), ", "));
  }
  return {};
}

void StandbyMonitor::publish_obstacle(const std::string& obstacle) {
  const FixedText<384> text(obstacle);
  if (text.to_string() == std::exchange(query_.obstacle, text).to_string()) {
    return;
  }
  if (obstacle.empty()) {
    spdlog::info("the standby is ready to take over");
  } else {
    spdlog::warn("the standby cannot take over: {}", obstacle);
  }
}

Task<Result<StandbyQuery>> query_standby(Network& network, Endpoint endpoint) {
  const auto stream =
      CO_TRY(co_await connect_to_service(network, std::move(endpoint), Service::kMembership));
  co_return CO_TRY(co_await exchange_query(*stream, StandbyQuery())).standby;
}

}  // namespace tandemfs
