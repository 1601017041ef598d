#include "membership/membership_server.h"

#include <spdlog/spdlog.h>

#include <list>

#include "format/superblock.h"
#include "membership/coordinator.h"
#include "membership/server_link.h"

namespace tandemfs {
namespace {

// Twice the processes of the largest cluster, since a replaced connection may linger.
constexpr size_t kMaxPeerCount = size_t{2} * (kMaxNodeCount + kMaxLockServerCount);
constexpr size_t kMaxSendBufferBytes = 64 * kKibibyte;

class MembershipServerImpl final : public MembershipServer, ServerLink::Owner {
 public:
  MembershipServerImpl(Network& network, ClusterConfig config, uint32_t server_id)
      : network_(network),
        config_(std::move(config)),
        timing_{config_.lease},
        server_id_(server_id),
        peers_(config_, views_) {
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
      co_await scope_.run(serve_peer(std::move(stream)));
    }
  }

  ViewTracker& get_view_tracker() override { return views_; }
  uint64_t get_instance() const override { return instance_; }

  Task<Error> wait_for_failure() override {
    co_await has_failed_.wait();
    co_return failure_;
  }

 private:
  Status validate_arguments() const {
    TRY(validate_cluster_config(config_));
    if (server_id_ >= config_.lock_servers.size()) {
      return make_error(EINVAL, fmt::format("lock server id {} is out of range: {} are configured",
                                            server_id_, config_.lock_servers.size()));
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

  Heartbeat make_heartbeat() override {
    return {.state = PeerState::kLockServer,
            .instance = instance_,
            .id = server_id_,
            .heard_node_count = peers_.count_heard_nodes()};
  }

  void handle_reply(const Heartbeat& heartbeat, const HeartbeatReply& reply) override {
    if (const auto refusal = get_refusal(heartbeat, reply)) {
      fail(*refusal);
    }
  }

  Task<> serve_peer(std::unique_ptr<Stream> stream) {
    using enum MembershipMessage;
    const PeerTable::Connection connection(peers_, std::move(stream));
    Peer& peer = connection.get_peer();
    while (const Result<Frame> frame = co_await receive_frame(*peer.stream)) {
      if (const auto heartbeat = decode_membership_message<Heartbeat>(*frame, kHeartbeat);
          heartbeat && heartbeat->state <= PeerState::kLeaving) {
        peers_.record_heartbeat(peer, *heartbeat);
        peers_.send_reply(peer,
                          coordinator_ ? coordinator_->handle_heartbeat(peer) : HeartbeatReply{});
      } else if (const auto result =
                     decode_membership_message<ReplayResult>(*frame, kReplayResult)) {
        if (coordinator_) {
          coordinator_->handle_replay_result(*result);
        }
      } else {
        spdlog::warn(
            "closing the membership connection of {}: malformed frame of type {} and {} bytes",
            peer.stream->get_peer_name(), frame->type, frame->payload.size());
        co_return;
      }
      co_await peer.stream->wait_for_send_buffer(kMaxSendBufferBytes);
    }
  }

  Task<> forward_views() {
    while (true) {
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
      // The coordinator gives this server no shards until it knows that nodes can reach it.
      const uint32_t previous_count = std::exchange(heard_node_count, peers_.count_heard_nodes());
      if (heard_node_count > previous_count) {
        for (ServerLink& link : links_) {
          link.request_heartbeat();
        }
      }
      peers_.close_idle_connections();
      if (coordinator_) {
        coordinator_->handle_tick();
      }
    }
  }

  Task<> maintain_array_connection() {
    std::string previous_message;
    while (const auto status = co_await array_scope_.run(connect_and_coordinate())) {
      if (has_failed_.is_set()) {
        co_return;
      }
      if (std::string message = status->error().to_string(); message != previous_message) {
        spdlog::warn("lock server {} will reconnect to the block server at {}: {}", server_id_,
                     config_.block_server.to_string(), message);
        previous_message = std::move(message);
      }
      co_await sleep_for(timing_.retry_interval);
    }
  }

  // Returns only with an error, and reports a permanent one through `fail`.
  Task<Status> connect_and_coordinate() {
    auto array = co_await BlockClient::connect(network_, config_.block_server, timing_.lease);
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
    const Result<Superblock> superblock = decode_superblock(sector, (*array)->get_size());
    if (!superblock) {
      fail(superblock.error());
      co_return tl::unexpected(superblock.error());
    }
    ServerContext context{.settings = get_shared_settings(config_),
                          .timing = timing_,
                          .server_id = server_id_,
                          .instance = instance_,
                          .volume_id = superblock->volume_id,
                          .slot_count = std::min(superblock->slot_count, kMaxNodeCount),
                          .array = **array,
                          .views = views_,
                          .peers = peers_};
    co_return co_await run_terms(context);
  }

  Task<Status> run_terms(ServerContext& context) {
    Election election(context);
    while (true) {
      const Result<Predecessor> predecessor = co_await election.wait_for_takeover();
      if (!predecessor) {
        if (election.is_refused()) {
          fail(predecessor.error());
        }
        co_return tl::unexpected(predecessor.error());
      }
      Coordinator coordinator(context, *predecessor);
      // Clears coordinator_ at the end of the term, also on cancellation.
      const std::unique_ptr<Coordinator*, ClearPointer> term(&(coordinator_ = &coordinator));
      CO_TRY(co_await coordinator.run_term());
    }
  }

  struct ClearPointer {
    void operator()(Coordinator** pointer) const { *pointer = nullptr; }
  };

  Network& network_;
  const ClusterConfig config_;
  const MembershipTiming timing_;
  const uint32_t server_id_;
  const uint64_t instance_ = generate_random() | 1;

  ViewTracker views_;
  PeerTable peers_;
  Coordinator* coordinator_ = nullptr;
  bool has_connected_ = false;
  Error failure_;
  Event has_failed_;

  std::list<ServerLink> links_;
  TaskScope array_scope_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<MembershipServer> MembershipServer::create(Network& network, ClusterConfig config,
                                                           uint32_t server_id) {
  return std::make_unique<MembershipServerImpl>(network, std::move(config), server_id);
}

}  // namespace tandemfs
