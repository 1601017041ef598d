#include "lock/lock_server.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "lock/lock_service.h"
#include "membership/membership_server.h"
#include "membership/messages.h"
#include "net/handshake_limiter.h"

namespace tandemfs {
namespace {

// For a status client to read the reply and close.
constexpr Duration kStatusTimeout = std::chrono::seconds(10);

Counter refused_connections("lock.server.refused_connections");

// Accepts connections and passes each to the service that it names.
class ConnectionDispatcher {
 public:
  ConnectionDispatcher(Listener& listener, MembershipServer& membership, LockService& locks,
                       size_t max_connection_count)
      : membership_(membership), locks_(locks) {
    tasks_.spawn(accept_connections(listener, max_connection_count));
  }

 private:
  LockServerStatus get_status() {
    LockServerStatus status = locks_.get_status();
    status.members = membership_.report_members();
    status.responsive_node_count = membership_.count_responsive_nodes();
    status.has_coordinator_lease = membership_.has_coordinator_lease();
    status.refusing_node = membership_.find_refusing_node();
    status.mark_problem = membership_.get_mark_problem();
    return status;
  }

  Task<> accept_connections(Listener& listener, size_t max_connection_count) {
    while (true) {
      std::unique_ptr<Stream> stream = co_await listener.accept();
      tasks_.spawn(admit_connection(std::move(stream), max_connection_count));
    }
  }

  Task<> admit_connection(std::unique_ptr<Stream> stream, size_t max_connection_count) {
    const Result<Service> service =
        co_await limiter_.run_handshake(*stream, accept_service(*stream));
    if (!service) {
      co_return;
    }
    if (connection_count_ == max_connection_count) {
      refused_connections.add();
      spdlog::warn("refusing the connection from {}: max_connection_count {} is reached",
                   stream->get_peer_name(), max_connection_count);
      co_return;
    }
    ++connection_count_;
    co_await serve_connection(std::move(stream), *service);
    --connection_count_;
  }

  Task<> serve_connection(std::unique_ptr<Stream> stream, Service service) {
    switch (service) {
      case Service::kMembership:
        co_await membership_.serve_connection(std::move(stream));
        break;
      case Service::kAdmissionReport:
        co_await membership_.serve_admission_reports(std::move(stream));
        break;
      case Service::kLock:
        co_await locks_.serve_connection(std::move(stream));
        break;
      case Service::kStatus:
        send_lock_server_status(*stream, get_status());
        co_await run_with_timeout(stream->receive(1), kStatusTimeout);
        break;
    }
  }

  MembershipServer& membership_;
  LockService& locks_;
  HandshakeLimiter limiter_{kMaxPendingHandshakeCount};
  size_t connection_count_ = 0;  // Of authenticated connections.
  TaskScope tasks_;
};

Task<> update_gauges(const LockService& locks) {
  while (true) {
    set_lock_gauges(locks.get_status().counts);
    co_await sleep_for(std::chrono::seconds(1));
  }
}

Task<> hand_over_on_request(Task<> request, MembershipServer& membership,
                            ExpiredHoldSender& hold_sender, TaskScope& service) {
  co_await request;
  co_await membership.hand_over();
  co_await hold_sender.wait_until_sent();
  service.close();
}

}  // namespace

Task<Status> run_lock_server(Network& network, ClusterConfig config, uint32_t server_id,
                             LockServerOptions options) {
  CO_TRY(validate_cluster_config(config));
  if (server_id >= config.lock_servers.size()) {
    co_return make_error(
        EINVAL, fmt::format("server_id {} is not an index into the {} lock servers", server_id,
                            config.lock_servers.size()));
  }
  const auto listener = CO_TRY(network.listen(config.lock_servers[server_id]));
  MemoryMarkStore volatile_marks;
  const auto membership = MembershipServer::create(
      network, config, server_id,
      options.mark_store != nullptr ? *options.mark_store : volatile_marks);
  ExpiredHoldSender hold_sender(network, config);
  LockService locks(membership->get_view_tracker(), server_id, membership->get_instance(),
                    config.lease, options, &hold_sender);
  membership->set_message_counter([&locks] { return locks.get_received_message_count(); });
  const ConnectionDispatcher dispatcher(*listener, *membership, locks,
                                        options.max_connection_count);
  spdlog::info("lock server {} listens on {}", server_id, listener->get_endpoint().to_string());
  options.on_listening();
  TaskScope service;
  TaskScope background;
  background.spawn(update_gauges(locks));
  if (options.wait_for_stop_request) {
    background.spawn(
        hand_over_on_request(options.wait_for_stop_request(), *membership, hold_sender, service));
  }
  const std::optional<Error> failure = co_await service.run(membership->wait_for_failure());
  co_return failure ? tl::unexpected(*failure) : Status();
}

}  // namespace tandemfs
