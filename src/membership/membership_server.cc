#include "membership/membership_server.h"

#include <spdlog/spdlog.h>

#include <boost/scope_exit.hpp>
#include <list>

#include "base/counter.h"
#include "base/gauge.h"
#include "format/incarnation.h"
#include "membership/array_prober.h"
#include "membership/coordinator.h"
#include "membership/final_heartbeat_keeper.h"
#include "membership/lease_horizon.h"
#include "membership/server_link.h"
#include "membership/slowness_monitor.h"
#include "membership/standby_witness.h"

namespace tandemfs {
namespace {

// Twice the processes of the largest cluster, since a replaced connection may linger.
constexpr size_t kMaxPeerCount = size_t{2} * (kMaxNodeCount + kMaxLockServerCount);
static_assert(Fitness{.heard_node_count = kMaxPeerCount}.heard_node_count == kMaxPeerCount);
constexpr size_t kMaxSendBufferBytes = 64 * kKibibyte;

Counter slow_handover_counter("membership.slow_server_handovers");
// Outlasts the interval at which a supervisor replaces a refused process.
constexpr Duration kRejoinRefusalRetention = std::chrono::seconds(5);

Gauge coordinator_gauge("membership.is_coordinator");
Gauge availability_gauge("membership.is_cluster_available");
Gauge standby_gauge("membership.is_standby_missing");
Gauge epoch_gauge("membership.epoch");
Gauge active_node_gauge("membership.active_nodes");
Gauge recovering_node_gauge("membership.recovering_nodes");
Gauge lock_server_gauge("membership.live_lock_servers");

void set_view_gauges(const View& view, uint64_t own_instance) {
  coordinator_gauge.set(view.lock_server_instances[view.coordinator] == own_instance ? 1 : 0);
  epoch_gauge.set(view.epoch);
  active_node_gauge.set(std::ranges::count(view.nodes, NodeState::kActive, &NodeEntry::state));
  recovering_node_gauge.set(
      std::ranges::count(view.nodes, NodeState::kRecovering, &NodeEntry::state));
  lock_server_gauge.set(kMaxLockServerCount - std::ranges::count(view.lock_server_instances, 0));
}

bool needs_replay(const View& view) {
  return view.needs_full_replay != 0 ||
         std::ranges::count(view.nodes, NodeState::kRecovering, &NodeEntry::state) > 0;
}

struct ExitConnection {
  ExitConnectionHello hello;
  std::unique_ptr<Stream> stream;
};

class MembershipServerImpl final : public MembershipServer, ServerLink::Owner {
 public:
  MembershipServerImpl(Network& network, ClusterConfig config, uint32_t server_id,
                       MarkStore& mark_store)
      : network_(network),
        config_(std::move(config)),
        timing_{config_.lease},
        server_id_(server_id),
        peers_(config_, views_),
        marks_(mark_store, timing_, [this] { request_heartbeats(); }),
        final_heartbeats_(mark_store, peers_, timing_),
        standby_witness_(config_, peers_) {
    if (const Status status = validate_arguments(); !status) {
      fail(status.error());
      return;
    }
    for (uint32_t other_id = 0; other_id < config_.lock_servers.size(); ++other_id) {
      if (other_id != server_id_) {
        links_.emplace_back(network_, config_, other_id, views_, static_cast<Owner&>(*this));
      }
    }
    scope_.spawn(maintain_array_connection());
    scope_.spawn(forward_views());
    scope_.spawn(run_ticks());
    scope_.spawn(stop_after_failure());
  }

  Task<> serve_connection(std::unique_ptr<Stream> stream) override {
    if (!has_failed_.is_set() && peers_.get_peers().size() < kMaxPeerCount) {
      co_await scope_.run(serve_stream(std::move(stream)));
    }
  }

  Task<> serve_admission_reports(std::unique_ptr<Stream> stream) override {
    while (true) {
      const auto report =
          co_await run_with_timeout(receive_admission_report(*stream), timing_.peer_timeout);
      if (!report || !*report) {
        co_return;
      }
      peers_.record_admission_report(**report);
      stream->send(get_struct_bytes(**report));
      co_await stream->wait_for_send_buffer(kMaxSendBufferBytes);
    }
  }

  ViewTracker& get_view_tracker() override { return views_; }
  uint64_t get_instance() const override { return instance_; }
  uint32_t count_responsive_nodes() override { return peers_.count_responsive_nodes(); }
  bool has_coordinator_lease() const override { return coordinator_ && coordinator_->has_lease(); }
  std::optional<uint32_t> find_refusing_node() const override {
    return peers_.find_refusing_node();
  }

  const std::optional<MarkProblem>& get_mark_problem() const override {
    return marks_.get_problem();
  }

  void set_message_counter(std::function<uint64_t()> counter) override {
    count_messages_ = std::move(counter);
  }

  std::vector<MemberReport> report_members() override {
    std::vector<MemberReport> reports;
    for (const auto& [peer_id, peer] : peers_.get_peers()) {
      const bool is_rejoining = peer.heartbeat.is_rejoining != 0 &&
                                peers_.has_heartbeat_within(peer, timing_.peer_timeout);
      if (!peer.is_node() || (peer.heartbeat.state != PeerState::kMember && !is_rejoining)) {
        continue;
      }
      const auto lease = coordinator_ ? coordinator_->get_remaining_lease(peer) : std::nullopt;
      reports.push_back(
          {.node_id = peer.heartbeat.id,
           .join_token = peer.heartbeat.get_join_token(),
           .heartbeat_age_ns = (peers_.get_listening_time() - peer.heartbeat_time).count(),
           .remaining_lease_ns = lease ? lease->count() : -1,
           .is_rejoining = is_rejoining,
           .geometry = peer.heartbeat.geometry,
           .clock = peer.heartbeat.clock,
           .address = FixedText<64>(peer.stream->get_peer_name()),
           .program_version = peer.heartbeat.program_version});
    }
    for (const auto& [node_id, refusal] : rejoin_refusals_) {
      if (get_time() < refusal.time + kRejoinRefusalRetention + timing_.lease) {
        reports.push_back(
            {.node_id = node_id, .is_rejoining = 1, .is_refused = 1, .address = refusal.address});
      }
    }
    return reports;
  }

  Task<> hand_over() override {
    is_exiting_ = true;
    const Instant deadline = get_time() + timing_.handover_timeout;
    co_await leave_view(deadline);
    while (get_time() < deadline &&
           (marks_.has_unsaved_mark() || final_heartbeats_.has_unsaved_heartbeats() ||
            (has_coordinator_lease() && !coordinator_->is_resignation_durable()))) {
      co_await sleep_for(timing_.min_view_interval);
    }
  }

  Task<Error> wait_for_failure() override {
    co_await has_failed_.wait();
    co_return failure_;
  }

 private:
  struct RejoinRefusal {
    Instant time;
    uint64_t instance = 0;  // A successor inherits it.
    FixedText<64> address;
  };

  // The calls of a mounted node wait while its processes are refused for these two reasons.
  void update_rejoin_refusals(const Peer& peer, HeartbeatOutcome outcome) {
    const Heartbeat& heartbeat = peer.heartbeat;
    if (outcome == HeartbeatOutcome::kLeaseGranted) {
      std::erase_if(rejoin_refusals_,
                    [&](const auto& entry) { return entry.second.instance == heartbeat.instance; });
    } else if (heartbeat.is_rejoining != 0 && heartbeat.id < kMaxNodeCount &&
               (outcome == HeartbeatOutcome::kDuplicateId ||
                outcome == HeartbeatOutcome::kSettingsMismatch)) {
      rejoin_refusals_[heartbeat.id] = {get_time(), heartbeat.instance,
                                        FixedText<64>(peer.stream->get_peer_name())};
    }
  }

  Task<> leave_view(Instant deadline) {
    while (get_time() < deadline) {
      const bool is_replaceable = coordinator_ == nullptr || coordinator_->resign();
      const bool is_in_view = views_.get_view().lock_server_instances[server_id_] == instance_;
      // The other servers need up to retry_interval to connect to one that has just started.
      const bool is_alone = !peers_.has_responsive_successor() &&
                            get_time() >= start_time_ + 2 * timing_.retry_interval;
      if (is_replaceable && (!is_in_view || is_alone)) {
        spdlog::info("lock server {} has {}", server_id_,
                     is_in_view ? "no successor" : "handed over");
        co_return;
      }
      if (is_replaceable) {
        request_heartbeats();
      }
      co_await sleep_for(timing_.min_view_interval);
    }
    spdlog::warn("lock server {} could not hand over within {} ms", server_id_,
                 to_milliseconds(timing_.handover_timeout));
  }

  Status validate_arguments() const {
    TRY(validate_cluster_config(config_));
    if (server_id_ >= config_.lock_servers.size()) {
      return make_error(EINVAL, fmt::format("lock server id {} is out of range: {} are configured",
                                            server_id_, config_.lock_servers.size()));
    }
    if ((config_.retired_server_mask & get_server_bit(server_id_)) != 0) {
      return make_error(
          EINVAL,
          fmt::format(
              "lock server {} is listed in retired_lock_servers; remove it there to start it",
              server_id_));
    }
    return {};
  }

  void fail(const Error& error) {
    if (!has_failed_.is_set()) {
      failure_ = error;
      has_failed_.set();
    }
  }

  Task<> stop_after_failure() {
    co_await has_failed_.wait();
    links_.clear();
    array_scope_.close();
  }

  Fitness get_fitness() {
    Fitness fitness{.heard_node_count = peers_.count_responsive_nodes(),
                    .is_slow = is_slow_ ? 1U : 0U};
    fitness.set_array_round_trip(array_prober_.get_round_trip());
    return fitness;
  }

  Heartbeat make_heartbeat() override {
    return {.state = PeerState::kLockServer,
            .instance = instance_,
            .id = server_id_,
            .fitness = get_fitness(),
            .is_exiting = is_exiting_ ? 1U : 0U,
            .mark_report = marks_.get_report(),
            .connected_nodes = peers_.list_connected_nodes(),
            .record_write_age_ns = (get_time() - get_record_write_time()).count(),
            .term_age_ns = get_term_age().count()};
  }

  Instant get_record_write_time() const {
    return coordinator_ ? std::max(record_write_time_, coordinator_->get_write_start_time())
                        : record_write_time_;
  }

  Duration get_term_age() const {
    return coordinator_ ? Duration::zero() : get_time() - term_end_time_;
  }

  void request_heartbeats() {
    for (ServerLink& link : links_) {
      link.request_heartbeat();
    }
  }

  void handle_reply(const Heartbeat& heartbeat, const HeartbeatReply& reply) override {
    if (const auto refusal = get_refusal(heartbeat, reply)) {
      fail(*refusal);
    }
    marks_.advance_mark(reply.durable_record);
  }

  void handle_final_heartbeat(const Heartbeat& heartbeat) override {
    peers_.record_final_heartbeat(heartbeat);
  }

  Task<> serve_stream(std::unique_ptr<Stream> stream) {
    std::optional<ExitConnection> connection = co_await serve_peer(std::move(stream));
    if (connection) {
      co_await peers_.watch_exit(connection->hello, *connection->stream);
    }
  }

  // Returns an exit connection, which is no peer because nothing may be sent to it.
  Task<std::optional<ExitConnection>> serve_peer(std::unique_ptr<Stream> stream) {
    using enum MembershipMessage;
    const PeerTable::Connection connection(peers_, std::move(stream));
    Peer& peer = connection.get_peer();
    while (const Result<Frame> frame = co_await receive_frame(*peer.stream)) {
      if (const auto heartbeat = decode_membership_message<Heartbeat>(*frame, kHeartbeat);
          heartbeat && heartbeat->state <= PeerState::kLeaving) {
        const bool was_lock_server = peer.is_lock_server();
        peers_.record_heartbeat(peer, *heartbeat);
        if (peer.is_lock_server() && !was_lock_server) {
          peers_.send_final_heartbeats(peer);
        }
        const HeartbeatReply reply =
            coordinator_ ? coordinator_->handle_heartbeat(peer) : HeartbeatReply{};
        update_rejoin_refusals(peer, reply.outcome);
        peers_.send_reply(peer, reply);
      } else if (const auto hello =
                     decode_membership_message<ExitConnectionHello>(*frame, kExitConnection);
                 hello && hello->node_id < kMaxNodeCount) {
        co_return ExitConnection{*hello, std::move(peer.stream)};
      } else if (const auto result =
                     decode_membership_message<ReplayResult>(*frame, kReplayResult)) {
        if (coordinator_) {
          coordinator_->handle_replay_result(peer, *result);
        }
      } else if (const auto query =
                     decode_membership_message<StandbyQuery>(*frame, kStandbyQuery)) {
        standby_witness_.answer_query(peer, *query, marks_.get_report().mark);
      } else {
        spdlog::warn(
            "closing the membership connection of {}: malformed frame of type {} and {} bytes",
            peer.stream->get_peer_name(), frame->type, frame->payload.size());
        break;
      }
      co_await peer.stream->wait_for_send_buffer(kMaxSendBufferBytes);
    }
    co_return std::nullopt;
  }

  Task<> forward_views() {
    while (true) {
      set_view_gauges(views_.get_view(), instance_);
      co_await views_.wait_for_change();
      for (auto& [peer_id, peer] : peers_.get_peers()) {
        peers_.send_view(peer);
      }
    }
  }

  Task<> run_ticks() {
    uint32_t heard_node_count = 0;
    while (true) {
      co_await sleep_for(timing_.tick_interval);
      // The coordinator gives this server no shards until it knows that nodes can reach it, and
      // other candidates defer to it while it seems to hear more nodes.
      const uint32_t previous_count =
          std::exchange(heard_node_count, peers_.count_responsive_nodes());
      if (heard_node_count != previous_count) {
        request_heartbeats();
      }
      peers_.close_idle_connections();
      if (!is_exiting_) {
        stand_aside_while_slow();
      }
      if (coordinator_) {
        coordinator_->handle_tick();
      }
      const bool is_available = has_coordinator_lease() && !needs_replay(views_.get_view()) &&
                                !find_refusing_node() && !marks_.get_problem();
      availability_gauge.set(is_available ? 1 : 0);
      standby_witness_.update_fault(marks_.get_report().mark, get_term_age());
      standby_gauge.set(standby_witness_.is_standby_missing() ? 1 : 0);
    }
  }

  void stand_aside_while_slow() {
    const bool is_slow = slowness_monitor_.should_stand_aside(count_messages_());
    if (std::exchange(is_slow_, is_slow) != is_slow) {
      spdlog::warn("lock server {} {}", server_id_,
                   is_slow ? "hands its shards over, because most nodes find it slow"
                           : "asks for its shards again");
      slow_handover_counter.add(is_slow ? 1 : 0);
      request_heartbeats();
    }
  }

  Task<> maintain_array_connection() {
    if (config_.power_fence.power_off) {
      co_await final_heartbeats_.restore_heartbeats();
    }
    std::string previous_message;
    while (const auto status = co_await array_scope_.run(connect_and_coordinate())) {
      if (has_failed_.is_set()) {
        co_return;
      }
      marks_.set_problem(std::nullopt);
      if (std::string message = status->error().to_string(); message != previous_message) {
        spdlog::warn("lock server {} will reconnect to the block server at {}: {}", server_id_,
                     config_.format_block_servers(), message);
        previous_message = std::move(message);
      }
      co_await sleep_for(timing_.retry_interval);
    }
  }

  // Returns only with an error, and reports a permanent one through `fail`.
  Task<Status> connect_and_coordinate() {
    auto array = co_await BlockClient::connect_to_owner(network_, config_.list_block_servers(),
                                                        timing_.lease);
    standby_witness_.set_version_refused(!array && array.error().code == EPROTONOSUPPORT);
    if (!array) {
      // Once the address and the key have worked, the same errors come from a restart.
      if (!has_connected_ && (array.error().code == EACCES || array.error().code == EPROTO)) {
        fail(array.error());
      }
      co_return tl::unexpected(array.error());
    }
    has_connected_ = true;
    Bytes sector(kSectorBytes);
    if ((*array)->get_size() >= kSectorBytes) {
      sector = CO_TRY(co_await (*array)->read(0, kSectorBytes));
    }
    CO_TRY(co_await (*array)->extend(0));  // The volume may have grown since the handshake.
    const Result<Superblock> superblock = decode_superblock(sector, (*array)->get_size());
    if (!superblock) {
      // Once a volume has been read, this is one block server's device, which another can replace.
      if (marks_.get_report().attached_boot_id == 0) {
        fail(superblock.error());
      }
      co_return tl::unexpected(superblock.error());
    }
    const uint64_t incarnation = decode_incarnation(
        *superblock, CO_TRY(co_await (*array)->read(kIncarnationOffset, kSectorBytes)));
    if (incarnation > marks_.get_report().mark.incarnation &&
        (*array)->get_boot_id() < views_.get_view().boot_id) {
      // No view of this boot would replace the one that this process has.
      fail({ESTALE,
            "the volume has been restored on a host whose clock is behind; start all lock servers "
            "again"});
      co_return tl::unexpected(failure_);
    }
    peers_.set_incarnation(incarnation);
    TaskScope ping_scope;
    ping_scope.spawn(array_prober_.send_pings(**array, timing_));
    if (config_.second_block_server) {
      ping_scope.spawn(standby_witness_.watch_owner(**array, superblock->volume_id));
    }
    // One mark covers all incarnations, so that it exposes an earlier one.
    co_await marks_.attach_volume(make_public_volume_name(*superblock, /*incarnation=*/0),
                                  incarnation, (*array)->get_boot_id());
    ServerContext context{.settings = get_shared_settings(config_),
                          .timing = timing_,
                          .server_id = server_id_,
                          .instance = instance_,
                          .volume_id = superblock->volume_id,
                          .incarnation = incarnation,
                          .slot_count = std::min(superblock->slot_count, kMaxNodeCount),
                          .retired_server_mask = config_.retired_server_mask,
                          .superblock = *superblock,
                          .array = **array,
                          .array_prober = array_prober_,
                          .views = views_,
                          .peers = peers_,
                          .marks = marks_,
                          .get_fitness = [this] { return get_fitness(); },
                          .is_exiting = is_exiting_,
                          .power_fence = config_.power_fence};
    co_return co_await run_terms(context);
  }

  Task<Status> run_terms(ServerContext& context) {
    Election election(context);
    while (true) {
      Result<Predecessor> predecessor = co_await election.wait_for_takeover();
      if (!predecessor) {
        if (election.is_refused()) {
          fail(predecessor.error());
        }
        co_return tl::unexpected(predecessor.error());
      }
      // Without a standby, which compares the volume with the marks, a silent node gets a whole
      // lease to verify it.
      if (config_.second_block_server) {
        predecessor->lease_horizon = compute_reported_lease_horizon(
            context, *predecessor, get_time() - get_record_write_time());
      }
      Coordinator coordinator(context, *predecessor);
      coordinator_ = &coordinator;
      BOOST_SCOPE_EXIT_ALL(this) {  // Also on cancellation.
        record_write_time_ = get_record_write_time();
        term_end_time_ = get_time();
        coordinator_ = nullptr;
      };
      CO_TRY(co_await coordinator.run_term());
    }
  }

  Network& network_;
  const ClusterConfig config_;
  const MembershipTiming timing_;
  const uint32_t server_id_;
  const uint64_t instance_ = generate_random() | 1;
  const Instant start_time_ = get_time();

  ViewTracker views_;
  PeerTable peers_;
  MarkKeeper marks_;
  FinalHeartbeatKeeper final_heartbeats_;
  StandbyWitness standby_witness_;
  ArrayProber array_prober_;
  std::function<uint64_t()> count_messages_ = [] { return uint64_t{0}; };
  SlownessMonitor slowness_monitor_{peers_, timing_, server_id_};
  std::map<uint32_t, RejoinRefusal> rejoin_refusals_;  // By node id.
  Coordinator* coordinator_ = nullptr;
  Instant record_write_time_ = start_time_;  // Of the terms that have ended.
  Instant term_end_time_ = start_time_;
  bool has_connected_ = false;
  bool is_slow_ = false;
  bool is_exiting_ = false;
  Error failure_;
  Event has_failed_;

  std::list<ServerLink> links_;
  TaskScope array_scope_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<MembershipServer> MembershipServer::create(Network& network, ClusterConfig config,
                                                           uint32_t server_id,
                                                           MarkStore& mark_store) {
  return std::make_unique<MembershipServerImpl>(network, std::move(config), server_id, mark_store);
}

}  // namespace tandemfs
