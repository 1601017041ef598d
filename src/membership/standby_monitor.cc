#include "membership/standby_monitor.h"

#include <spdlog/spdlog.h>

#include "block/storage/volume_ownership.h"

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
                               std::function<Result<SharedVolumeState>()> read_volume)
    : network_(network),
      config_(std::move(config)),
      timing_{config_.lease},
      read_volume_(std::move(read_volume)),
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
    const std::string obstacle = find_obstacle(*state);
    publish_obstacle(obstacle.empty() ? takeover_error_ : obstacle);
    if (!obstacle.empty()) {
      continue;
    }
    if (!state->needs_fence() && takeover_error_.empty()) {
      co_return TakeoverCause::kReleased;
    }
    const ServerMask voters = get_voters(*state);
    const bool is_silent = get_time() >= progress_time_ + timing_.standby_timeout &&
                           has_majority(voters, select_witnesses(timing_.standby_timeout));
    if (get_time() >= earliest_takeover_time_ &&
        (is_silent || has_majority(voters, select_witnesses_of_cut_off_nodes()))) {
      earliest_takeover_time_ = get_time() + timing_.standby_timeout;
      if (!state->needs_fence()) {
        co_return TakeoverCause::kReleased;
      }
      co_return is_silent ? TakeoverCause::kSilentOwner : TakeoverCause::kUnreachableOwner;
    }
  }
}

Task<> StandbyMonitor::poll_lock_server(uint32_t server_id) {
  const Duration timeout = timing_.standby_timeout / 2;
  for (;; co_await sleep_for(timing_.standby_poll_interval)) {
    const auto stream = co_await run_with_timeout(
        connect_to_service(network_, config_.lock_servers[server_id], Service::kMembership),
        timeout);
    while (stream && *stream) {
      const Instant query_time = get_time();
      const auto report = co_await run_with_timeout(exchange_query(***stream, query_), timeout);
      if (!report || !*report) {
        break;
      }
      reports_[server_id] = {**report, query_time};
      co_await sleep_for(timing_.standby_poll_interval);
    }
    reports_[server_id] = {};
  }
}

void StandbyMonitor::track_progress(const SharedVolumeState& state) {
  const Instant now = get_time();
  // What has delayed this host's read may have delayed the owner too.
  const bool was_delayed =
      now - std::exchange(previous_poll_time_, now) > timing_.standby_timeout / 2;
  if (!previous_state_ || !is_same_host_boot(previous_state_->owner, state.owner) ||
      previous_state_->replay_progress != state.replay_progress) {
    // A new owner may wait for its predecessor's lease, and replays the log, before it serves.
    earliest_takeover_time_ = now + kTakeoverDelay + timing_.standby_timeout;
  } else if (get_record_version(*previous_state_) != get_record_version(state)) {
    progress_time_ = now;
    if (!has_majority(get_voters(state), select_witnesses_of_cut_off_nodes())) {
      // The nodes' reports must therefore last for that timeout.
      earliest_takeover_time_ = now + timing_.standby_timeout;
      takeover_error_.clear();
    }
  } else if (was_delayed) {
    progress_time_ = now;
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

ServerMask StandbyMonitor::select_witnesses_of_cut_off_nodes() const {
  ServerMask mask = 0;
  for (const uint32_t server_id : list_server_ids(select_witnesses(Duration::zero()))) {
    mask |= reports_[server_id].are_nodes_cut_off != 0 ? get_server_bit(server_id) : 0;
  }
  return mask;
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
