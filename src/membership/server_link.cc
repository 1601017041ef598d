#include "membership/server_link.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/counter.h"
#include "membership/view_record.h"

namespace tandemfs {
namespace {

constexpr int kCatchUpStepCount = 8;

Counter late_heartbeat_count("membership.late_heartbeats");

// A node that gets the CPU only for moments needs one of them for each step of each handoff, and
// would block others for many leases. After a stall it therefore renews its lease only once its
// event loop has run kCatchUpStepCount more times. See journal/bugs/36-long-stalls.md.
Task<> catch_up_after_stall(Duration duration) {
  late_heartbeat_count.add();
  for (int step = 0; step < kCatchUpStepCount; ++step) {
    co_await sleep_for(duration / kCatchUpStepCount);
  }
}

}  // namespace

ServerLink::ServerLink(Network& network, const ClusterConfig& config, uint32_t server_id,
                       ViewTracker& views, Owner& owner)
    : network_(network),
      config_(config),
      timing_{config.lease},
      server_id_(server_id),
      views_(views),
      owner_(owner) {
  scope_.spawn(maintain_connection());
}

void ServerLink::send_replay_result(const ReplayResult& result) {
  if (stream_) {
    send_membership_message(*stream_, MembershipMessage::kReplayResult, result);
  }
}

Duration ServerLink::get_round_trip() const {
  return round_trips_.empty()
             ? timing_.peer_timeout
             : std::reduce(round_trips_.begin(), round_trips_.end()) / std::ssize(round_trips_);
}

Duration ServerLink::get_current_round_trip() const {
  const Duration age = is_answered_.is_set() ? reply_time_ - send_time_ : get_time() - send_time_;
  return round_trips_.empty() ? timing_.peer_timeout : std::max(round_trips_.back(), age);
}

Task<> ServerLink::maintain_connection() {
  const Endpoint endpoint = config_.lock_servers[server_id_];
  Instant version_log_time = get_time();
  while (true) {
    const Instant next_attempt_time = get_time() + timing_.retry_interval;
    auto connected = co_await run_with_timeout(
        connect_to_service(network_, endpoint, Service::kMembership), timing_.peer_timeout);
    if (connected && *connected) {
      stream_ = std::move(**connected);
      TaskScope sender_scope;
      sender_scope.spawn_inline(send_heartbeats());
      if (latest_heartbeat_.is_from_node()) {
        sender_scope.spawn(maintain_exit_connection());
      }
      const Error error = co_await receive_messages();
      sender_scope.close();
      stream_.reset();
      round_trips_.clear();
      spdlog::debug("membership connection to lock server {} at {} closed: {}", server_id_,
                    endpoint.to_string(), error.to_string());
    } else if (connected) {
      owner_.handle_connect_error(connected->error());
      if (connected->error().code == EPROTONOSUPPORT && get_time() >= version_log_time) {
        spdlog::warn("waiting for lock server {}: {}", server_id_, connected->error().to_string());
        version_log_time = get_time() + 5 * timing_.lease;
      }
      if (connected->error().code == EPROTONOSUPPORT && owner_.make_heartbeat().is_from_node()) {
        co_await send_admission_reports(version_log_time);
      }
    }
    co_await sleep_until(next_attempt_time);
  }
}

Task<> ServerLink::send_admission_reports(Instant deadline) {
  const auto connected = co_await run_with_timeout(
      connect_to_service(network_, config_.lock_servers[server_id_], Service::kAdmissionReport),
      timing_.peer_timeout);
  while (connected && *connected && get_time() < deadline) {
    Stream& stream = ***connected;
    const Heartbeat heartbeat = owner_.make_heartbeat();
    is_heartbeat_requested_.reset();
    stream.send(
        get_struct_bytes(AdmissionReport{.instance = heartbeat.instance,
                                         .join_count = heartbeat.join_count,
                                         .node_id = static_cast<uint16_t>(heartbeat.id),
                                         .is_leaving = heartbeat.state == PeerState::kLeaving}));
    const auto echo =
        co_await run_with_timeout(receive_admission_report(stream), timing_.peer_timeout);
    if (!echo || !*echo) {
      co_return;
    }
    co_await is_heartbeat_requested_.wait(get_time() + timing_.heartbeat_interval);
  }
}

// Runs for each connection of the heartbeats, because an idle connection would not notice that the
// server's machine has restarted.
Task<> ServerLink::maintain_exit_connection() {
  while (true) {
    auto connected = co_await run_with_timeout(
        connect_to_service(network_, config_.lock_servers[server_id_], Service::kMembership),
        timing_.peer_timeout);
    if (connected && *connected) {
      send_membership_message(
          ***connected, MembershipMessage::kExitConnection,
          ExitConnectionHello{latest_heartbeat_.id, latest_heartbeat_.instance});
      exit_stream_ = std::move(**connected);
      std::ignore = co_await exit_stream_->receive(1);
    }
    co_await sleep_for(timing_.heartbeat_interval);
  }
}

void ServerLink::update_delayed_heartbeat() {
  const Duration delay =
      get_time() - send_time_ - (is_answered_.is_set() ? timing_.heartbeat_interval : Duration());
  if (stream_ && std::max(delay, get_current_round_trip()) >= timing_.late_heartbeat_delay) {
    send_heartbeat(latest_heartbeat_.sequence);
  }
}

void ServerLink::send_heartbeat(uint64_t sequence) {
  Heartbeat heartbeat = owner_.make_heartbeat();
  heartbeat.sequence = sequence;
  heartbeat.send_time_ns = get_time().time_since_epoch().count();
  heartbeat.previous_round_trip_ns = round_trips_.empty() ? 0 : round_trips_.back().count();
  heartbeat.settings = get_shared_settings(config_);
  heartbeat.view_boot_id = views_.get_view().boot_id;
  heartbeat.view_epoch = views_.get_view().epoch;
  latest_heartbeat_ = heartbeat;
  send_membership_message(*stream_, MembershipMessage::kHeartbeat, heartbeat);
}

Task<> ServerLink::send_heartbeats() {
  while (true) {
    send_time_ = get_time();
    send_heartbeat(latest_heartbeat_.sequence + 1);
    is_answered_.reset();
    is_heartbeat_requested_.reset();

    if (!co_await is_answered_.wait(send_time_ + timing_.peer_timeout)) {
      stream_->shut_down();
      co_return;
    }
    round_trips_.push_back(get_time() - send_time_);
    const Instant due_time = send_time_ + timing_.heartbeat_interval;
    co_await is_heartbeat_requested_.wait(due_time);
    const Duration stall_threshold = timing_.planned_change_scale / 100;
    if (latest_heartbeat_.is_from_node() && get_time() > due_time + stall_threshold) {
      co_await catch_up_after_stall(stall_threshold);
    }
  }
}

Task<Error> ServerLink::receive_messages() {
  using enum MembershipMessage;
  while (true) {
    const Result<Frame> frame = co_await receive_frame(*stream_);
    if (!frame) {
      co_return frame.error();
    }
    if (const auto reply = decode_membership_message<HeartbeatReply>(*frame, kHeartbeatReply)) {
      if (reply->sequence == latest_heartbeat_.sequence) {
        is_answered_.set();
      }
      if (reply->outcome == HeartbeatOutcome::kOverdue) {
        request_heartbeat();
      }
      reply_time_ = get_time();
      owner_.handle_reply(latest_heartbeat_, *reply);
    } else if (const auto ticket = decode_membership_message<ReplayTicket>(*frame, kReplayTicket)) {
      owner_.handle_ticket(*this, *ticket);
    } else if (const auto heartbeat = decode_membership_message<Heartbeat>(*frame, kFinalHeartbeat);
               heartbeat && heartbeat->id < kMaxNodeCount) {
      owner_.handle_final_heartbeat(*heartbeat);
    } else if (const auto view = decode_membership_message<View>(*frame, kView);
               view && is_valid_view(*view, config_.lock_servers.size())) {
      views_.offer_view(*view);
    } else {
      co_return Error{EPROTO, fmt::format("malformed frame of type {} and {} bytes", frame->type,
                                          frame->payload.size())};
    }
  }
}

}  // namespace tandemfs
