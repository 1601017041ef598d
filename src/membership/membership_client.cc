// The node's side of membership.
//
// Invariant: has_lease is true only for the admission of the latest call of join, and only within
// the time that the coordinator granted, which runs from the send time of a heartbeat which the
// coordinator answered with that admission. The lease is dropped before the coordinator is told
// that the admission is abandoned, because the coordinator then reassigns locks without waiting.

#include "membership/membership_client.h"

#include <spdlog/spdlog.h>

#include <list>

#include "base/gauge.h"
#include "base/planted_bug.h"
#include "block/paced_device.h"
#include "membership/block_host_prober.h"
#include "membership/server_link.h"
#include "membership/wait_share_meter.h"

namespace tandemfs {
namespace {

// One failed handshake may be a server that exited during it.
constexpr size_t kKeyRefusalsPerServer = 3;
constexpr int kSlowServerFactor = 8;

Gauge admission_gauge("node.is_admitted");

class MembershipClientImpl final : public MembershipClient, ServerLink::Owner {
 public:
  MembershipClientImpl(Network& network, ClusterConfig config, uint32_t node_id,
                       uint64_t incarnation, ReplayFunction replay, RestoreFunction restore)
      : network_(network),
        config_(std::move(config)),
        timing_{config_.lease},
        node_id_(node_id),
        incarnation_(incarnation),
        replay_(std::move(replay)),
        restore_(std::move(restore)) {
    if (validate_cluster_config(config_)) {
      for (uint32_t server_id = 0; server_id < config_.lock_servers.size(); ++server_id) {
        links_.emplace_back(network_, config_, server_id, views_, static_cast<Owner&>(*this));
      }
      scope_.spawn(follow_coordinator());
    }
  }

  Task<Result<Registration>> join() override {
    CO_TRY(validate_cluster_config(config_));
    identity_.may_have_lease = true;
    increment_join_count();
    has_reclaimed_file_locks_ = false;
    refusal_.reset();
    set_state(PeerState::kJoining);
    while (state_ == PeerState::kJoining) {
      if (!co_await state_changes_.wait_for(5 * timing_.lease)) {
        spdlog::warn("node {} is waiting for admission: {}", node_id_, describe_join_delay());
      }
    }
    if (!admission_) {
      co_return tl::unexpected(refusal_.value_or(Error{ECANCELED, "join was cancelled by leave"}));
    }
    co_return *admission_;
  }

  bool has_kept_file_locks() const override { return keeps_file_locks_; }

  void report_reclaimed_file_locks() override {
    has_reclaimed_file_locks_ = true;
    identity_.has_verified_file_locks = true;
    on_identity_change_(identity_);
    request_heartbeats();
  }

  void set_expects_successor(bool expects_successor) override {
    expects_successor_ = expects_successor;
    request_heartbeats();
  }

  void abandon(std::string_view reason, bool holds_file_locks) override {
    set_keeps_file_locks(holds_file_locks && !is_absent());
    abandonment_reason_ = FixedText<160>(reason);
    is_rejoining_ = true;
    identity_.may_have_lease = false;
    increment_join_count();
    set_state(PeerState::kIdleNode);
    for (ServerLink& link : links_) {
      link.update_delayed_heartbeat();
    }
  }

  Task<> leave() override {
    if (state_ == PeerState::kIdleNode) {
      co_return;
    }
    set_state(PeerState::kLeaving);
    // After one lease the coordinator expels the node anyway.
    const Instant deadline = get_time() + timing_.lease;
    while (state_ == PeerState::kLeaving && co_await state_changes_.wait_until(deadline)) {
    }
  }

  bool has_lease() const override {
    return admission_ && views_.get_view().is_member(*admission_) &&
           (get_time() < lease_end_ || is_bug_planted(PlantedBug::kIgnoreLeaseExpiry));
  }

  Instant get_lease_end() const override { return lease_end_; }

  Instant get_trusted_lease_end() const override {
    return admission_ && views_.get_view().is_member(*admission_) ? trusted_lease_end_
                                                                  : Instant::min();
  }

  Duration get_slow_round_trip() const override {
    return get_time() < slow_link_end_ ? slow_round_trip_ : Duration::zero();
  }

  void record_ping_wait(Instant start_time) override { ping_waits_.record_wait(start_time); }
  void report_oldest_call_age(Duration age) override {
    has_stalled_call_ = age >= kStalledCallLeases * timing_.lease;
  }
  void record_serial_section(size_t mount_index, Instant start_time) override {
    serial_sections_.resize(std::max(serial_sections_.size(), mount_index + 1));
    serial_sections_[mount_index].record_wait(start_time);
  }

  Task<> wait_for_lease() override {
    while (!has_lease()) {
      co_await lease_renewals_.wait();
    }
  }

  void set_array_probe(std::function<Duration()> get_round_trip) override {
    get_array_round_trip_ = std::move(get_round_trip);
  }

  void report_geometry(KnownGeometry geometry) override {
    if (std::exchange(geometry_, geometry) != geometry) {
      request_heartbeats();
    }
  }

  RetainedSpace& get_local_retained_space() override { return local_retained_space_; }
  RetainedSpace get_total_retained_space() const override { return total_retained_space_; }

  void track_durable_record(RecordVersion inherited_version,
                            std::function<void(RecordVersion)> on_advance) override {
    durable_record_ = inherited_version;
    on_durable_record_advance_ = std::move(on_advance);
  }

  void track_identity(const std::optional<NodeIdentity>& inherited_identity,
                      std::function<void(const NodeIdentity&)> on_change) override {
    on_identity_change_ = std::move(on_change);
    if (inherited_identity) {
      identity_ = *inherited_identity;
      replaces_process_ = true;
      abandon("its process has ended, and has been replaced", identity_.has_verified_file_locks);
    }
  }

  ViewTracker& get_view_tracker() override { return views_; }

 private:
  void increment_join_count() {
    ++identity_.join_count;
    on_identity_change_(identity_);
  }

  // The coordinator may admit a heartbeat without keeps_file_locks after it has released the locks.
  // A successor that inherited that admission must not take it for a proof.
  void set_keeps_file_locks(bool keeps_file_locks) {
    keeps_file_locks_ = keeps_file_locks;
    identity_.has_verified_file_locks &= keeps_file_locks;
    on_identity_change_(identity_);
  }

  bool is_absent() const {
    const View& view = views_.get_view();
    return view.epoch != 0 && view.nodes[node_id_].state == NodeState::kAbsent;
  }

  // Enters a state that has no admission.
  void set_state(PeerState state) {
    state_ = state;
    admission_.reset();
    lease_end_ = Instant::min();
    trusted_lease_end_ = Instant::min();
    admission_gauge.set(0);
    state_changes_.notify_all();
    request_heartbeats();
  }

  void request_heartbeats() {
    for (ServerLink& link : links_) {
      link.request_heartbeat();
    }
  }

  // A new coordinator acts on a join, a departure or a renewal only when it gets a heartbeat.
  Task<> follow_coordinator() {
    uint64_t coordinator_instance = 0;
    while (true) {
      co_await views_.wait_for_change();
      const View& view = views_.get_view();
      const uint64_t instance = view.lock_server_instances[view.coordinator];
      if (std::exchange(coordinator_instance, instance) != instance) {
        request_heartbeats();
      }
      if (keeps_file_locks_ && is_absent()) {
        set_keeps_file_locks(false);
        request_heartbeats();
      }
    }
  }

  std::string describe_join_delay() const {
    const View& view = views_.get_view();
    if (view.epoch == 0) {
      return "no lock server has sent a view; last connection error: " + connect_error_.to_string();
    }
    if (view.needs_full_replay != 0) {
      return "the journals of all nodes are being replayed";
    }
    if (node_id_ < kMaxNodeCount && view.nodes[node_id_].state == NodeState::kRecovering) {
      return "its journal is being replayed";
    }
    return fmt::format("no admission from the coordinator, lock server {}", view.coordinator);
  }

  Duration get_shortest_round_trip() const {
    return std::ranges::min_element(links_, {}, &ServerLink::get_current_round_trip)
        ->get_current_round_trip();
  }

  // A link with a long round trip counts as cut while another is fast.
  ServerMask find_silent_servers() const {
    const Duration max_round_trip =
        std::max(timing_.long_round_trip, kSlowServerFactor * get_shortest_round_trip());
    const Instant latest_reply_time =
        std::ranges::max_element(links_, {}, &ServerLink::get_reply_time)->get_reply_time();
    ServerMask mask = 0;
    for (uint32_t server_id = 0; const ServerLink& link : links_) {
      if (latest_reply_time - link.get_reply_time() > timing_.recent_heartbeat_age ||
          (link.is_connected() && link.get_current_round_trip() > max_round_trip)) {
        mask |= get_server_bit(server_id);
      }
      ++server_id;
    }
    return mask;
  }

  // The comparison excludes a delay of this node, and a load that all servers share.
  ServerMask find_slow_servers() const {
    const Duration shortest_round_trip =
        std::ranges::min_element(links_, {}, &ServerLink::get_round_trip)->get_round_trip();
    const Duration limit =
        std::max(timing_.slow_round_trip, kSlowServerFactor * shortest_round_trip);
    ServerMask mask = 0;
    for (uint32_t server_id = 0; const ServerLink& link : links_) {
      mask |= link.get_round_trip() > limit ? get_server_bit(server_id) : 0;
      ++server_id;
    }
    return mask;
  }

  Heartbeat make_heartbeat() override {
    Fitness fitness;
    fitness.set_array_round_trip(get_array_round_trip_());
    return {.state = state_,
            .instance = identity_.instance,
            .id = node_id_,
            .join_count = identity_.join_count,
            .fitness = fitness,
            .keeps_file_locks = keeps_file_locks_,
            .has_reclaimed_file_locks = has_reclaimed_file_locks_,
            .replaces_process = replaces_process_,
            .reaches_standby_host = block_host_prober_.reaches_standby_host(),
            .silent_server_mask = find_silent_servers(),
            .slow_server_mask = find_slow_servers(),
            .geometry = geometry_,
            .durable_record = durable_record_,
            .incarnation = incarnation_,
            .retained_space = local_retained_space_,
            .clock = {.declared_mode = config_.clock_mode,
                      .trusts_lease = trusted_lease_end_ != Instant::min(),
                      .has_stalled_call = has_stalled_call_,
                      .ping_wait_percent = ping_waits_.update_percent(),
                      .serial_section_percent = update_serial_section_percent()},
            .machine = config_.machine,
            .last_admission = identity_.last_admission,
            .expects_successor = expects_successor_,
            .is_rejoining = is_rejoining_,
            .owner_silence_ns = block_host_prober_.get_owner_silence().count(),
            .abandonment_reason = abandonment_reason_};
  }

  uint8_t update_serial_section_percent() {
    uint8_t percent = 0;
    for (WaitShareMeter& meter : serial_sections_) {
      percent = std::max(percent, meter.update_percent());
    }
    return percent;
  }

  void handle_reply(const Heartbeat& heartbeat, const HeartbeatReply& reply) override {
    has_authenticated_ = true;
    if (reply.join_count != identity_.join_count) {
      return;
    }
    if (reply.outcome == HeartbeatOutcome::kLeaseGranted || reply.is_later_than_others != 0) {
      update_slow_round_trip(reply);
    }
    if (reply.outcome == HeartbeatOutcome::kLeaseGranted) {
      accept_lease(reply);
    } else if (reply.outcome == HeartbeatOutcome::kLeft && state_ == PeerState::kLeaving) {
      set_state(PeerState::kIdleNode);
    } else if (const auto refusal = get_refusal(heartbeat, reply)) {
      fail_join(*refusal);
    }
  }

  void accept_lease(const HeartbeatReply& reply) {
    if (state_ == PeerState::kJoining && views_.get_view().is_member(reply.admission)) {
      state_ = PeerState::kMember;
      admission_ = identity_.last_admission = reply.admission;
      on_identity_change_(identity_);
      replaces_process_ = false;
      is_rejoining_ = false;
      admission_gauge.set(1);
      state_changes_.notify_all();
    }
    if (admission_ == reply.admission) {
      const Instant send_time = std::min(Instant(Duration(reply.send_time_ns)), get_time());
      const Duration lease =
          std::clamp(Duration(reply.lease_ns), Duration::zero(), apply_drift_margin(timing_.lease));
      lease_end_ = std::max(lease_end_, send_time + lease);
      if (reply.confirmed_send_time_ns != kNoSendTime) {
        const Instant start_time =
            std::min(Instant(Duration(reply.confirmed_send_time_ns)), send_time);
        trusted_lease_end_ =
            is_bug_planted(PlantedBug::kIgnoreLeaseExpiry)
                ? Instant::max()
                : std::max(trusted_lease_end_, start_time + apply_drift_margin(timing_.lease));
      }
      total_retained_space_ = reply.retained_space;
      if (reply.durable_record > durable_record_) {
        durable_record_ = reply.durable_record;
        if (on_durable_record_advance_) {
          on_durable_record_advance_(durable_record_);
        }
      }
      lease_renewals_.notify_all();
    }
  }

  // A short round trip to any lock server shows that the delay is not on this node's side.
  void update_slow_round_trip(const HeartbeatReply& reply) {
    const Duration round_trip = get_time() - Instant(Duration(reply.send_time_ns));
    slow_round_trip_ = reply.is_later_than_others != 0
                           ? std::min(round_trip, get_shortest_round_trip())
                           : Duration::zero();
    slow_link_end_ = get_time() + timing_.lease;
  }

  void fail_join(const Error& error) {
    if (state_ == PeerState::kJoining) {
      refusal_ = error;
      set_state(PeerState::kIdleNode);
    }
  }

  void handle_connect_error(const Error& error) override {
    connect_error_ = error;
    if (error.code == EACCES && !has_authenticated_ &&
        ++key_refusal_count_ >= kKeyRefusalsPerServer * links_.size()) {
      fail_join(error);
    }
  }

  void handle_ticket(ServerLink& link, const ReplayTicket& ticket) override {
    scope_.spawn(serve_ticket(link, ticket));
  }

  Task<> serve_ticket(ServerLink& link, ReplayTicket ticket) {
    const Status status = co_await replay_with_ticket(ticket);
    if (!status) {
      spdlog::warn("node {}: replay under registration slot {} generation {} failed: {}", node_id_,
                   ticket.registration.slot, ticket.registration.generation,
                   status.error().to_string());
    }
    const int error_code = status ? 0 : (status.error().code != 0 ? status.error().code : EIO);
    link.send_replay_result({ticket.registration, error_code, ticket.journal_slot});
  }

  Task<Status> replay_with_ticket(ReplayTicket ticket) {
    const std::unique_ptr<BlockClient> client = CO_TRY(co_await BlockClient::connect_to_owner(
        network_, config_.list_block_servers(), timing_.peer_timeout));
    CO_TRY(co_await client->register_writer(ticket.registration));
    // The heartbeats share the link. Without them the ticket, and this node's lease, would end.
    PacedDevice device(*client, timing_.max_replay_queue_delay);
    if (ticket.is_restoration != 0) {
      co_return co_await restore_(device);
    }
    std::optional<uint32_t> slot;
    if (ticket.journal_slot != kAllJournals) {
      slot = static_cast<uint32_t>(ticket.journal_slot);
    }
    co_return co_await replay_(device, slot);
  }

  Network& network_;
  const ClusterConfig config_;
  const MembershipTiming timing_;
  const uint32_t node_id_;
  const uint64_t incarnation_;
  const ReplayFunction replay_;
  const RestoreFunction restore_;

  NodeIdentity identity_{.instance = generate_random()};
  std::function<void(const NodeIdentity&)> on_identity_change_ = [](const NodeIdentity&) {};
  ViewTracker views_;
  PeerState state_ = PeerState::kIdleNode;
  bool replaces_process_ = false;
  bool expects_successor_ = false;
  bool is_rejoining_ = false;
  bool has_stalled_call_ = false;
  bool keeps_file_locks_ = false;
  std::function<Duration()> get_array_round_trip_ = Duration::max;
  KnownGeometry geometry_;
  RetainedSpace local_retained_space_;
  RetainedSpace total_retained_space_;
  RecordVersion durable_record_;
  std::function<void(RecordVersion)> on_durable_record_advance_;
  FixedText<160> abandonment_reason_;
  std::optional<Registration> admission_;
  bool has_reclaimed_file_locks_ = false;
  Instant lease_end_ = Instant::min();
  Instant trusted_lease_end_ = Instant::min();
  Duration slow_round_trip_{};
  Instant slow_link_end_ = Instant::min();
  WaitShareMeter ping_waits_;
  std::vector<WaitShareMeter> serial_sections_;  // By mount.
  std::optional<Error> refusal_;
  Error connect_error_{ETIMEDOUT, {}};
  bool has_authenticated_ = false;
  size_t key_refusal_count_ = 0;
  WaitQueue state_changes_;
  WaitQueue lease_renewals_;

  BlockHostProber block_host_prober_{network_, config_};
  std::list<ServerLink> links_;
  TaskScope scope_;
};

}  // namespace

void initialize_admission_gauge() { admission_gauge.set(0); }

std::unique_ptr<MembershipClient> MembershipClient::create(Network& network, ClusterConfig config,
                                                           uint32_t node_id, ReplayFunction replay,
                                                           RestoreFunction restore,
                                                           uint64_t incarnation) {
  return std::make_unique<MembershipClientImpl>(network, std::move(config), node_id, incarnation,
                                                std::move(replay), std::move(restore));
}

}  // namespace tandemfs
