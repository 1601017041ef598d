#include "lock/lock_server_link.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

constexpr int kPingsPerLease = 8;
// Leaves time for a new connection before the silence is reported.
constexpr int kSilentIntervalsBeforeReconnect = 5;
// Other nodes may stall for this long and a replay, which must stay below 1.5 leases. Dropping a
// dead server from the view takes up to 0.8 leases, with a coordinator takeover.
constexpr int kSilentIntervalsBeforeFailure = 9;
constexpr int kConnectAttemptsPerLease = 32;
// With a shorter round trip, a path of 20 directories passes in the time that a dead node takes.
constexpr int kSlowRoundTripsPerLease = 32;
constexpr int kMinSlowPingCount = 3;

Counter connections("lock.client.connections");
Counter silence_reconnects("lock.client.silence_reconnects");
Counter protocol_errors("lock.client.protocol_errors");

}  // namespace

// Publishes a stream to the link and its observer, until the connection ends or is cancelled.
class LockServerLink::ScopedConnection {
 public:
  ScopedConnection(LockServerLink& link, Stream& stream) : link_(link) {
    link_.stream_ = &stream;
    link_.observer_.handle_connection(stream);
  }
  ScopedConnection(const ScopedConnection&) = delete;
  ScopedConnection& operator=(const ScopedConnection&) = delete;
  ~ScopedConnection() { link_.observer_.handle_disconnection(*std::exchange(link_.stream_, {})); }

 private:
  LockServerLink& link_;
};

LockServerLink::LockServerLink(Network& network, const ClusterConfig& config, uint32_t server_id,
                               Observer& observer)
    : network_(network),
      endpoint_(config.lock_servers[server_id]),
      lease_(config.lease),
      server_id_(server_id),
      observer_(observer) {
  tasks_.spawn(monitor_silence());
}

Task<> LockServerLink::monitor_silence() {
  int silent_interval_count = 0;
  while (true) {
    TaskScope connection_scope;
    connection_scope.spawn(maintain_connection());
    do {
      has_received_frame_ = false;
      if (stream_ != nullptr) {
        send_ping();
      }
      next_ping_time_ = get_time() + lease_ / kPingsPerLease;
      co_await sleep_until(next_ping_time_);
      detect_long_pause();
      silent_interval_count = has_received_frame_ ? 0 : silent_interval_count + 1;
      if (silent_interval_count == kSilentIntervalsBeforeFailure) {
        observer_.handle_silence(server_id_);
      }
    } while (silent_interval_count == 0 ||
             silent_interval_count % kSilentIntervalsBeforeReconnect != 0);
    silence_reconnects.add();
  }
}

Task<> LockServerLink::maintain_connection() {
  while (true) {
    const Status status = co_await run_connection();
    spdlog::debug("connection to lock server {} at {} ended: {}", server_id_, endpoint_.to_string(),
                  status.error().to_string());
    co_await sleep_for(lease_ / kConnectAttemptsPerLease);
  }
}

// Returns only errors.
Task<Status> LockServerLink::run_connection() {
  const auto stream = CO_TRY(co_await connect_to_service(network_, endpoint_, Service::kLock));
  connections.add();
  const ScopedConnection connection(*this, *stream);
  ping_times_.clear();
  send_ping();
  while (true) {
    const Frame frame = CO_TRY(co_await receive_frame(*stream));
    if (Status status = observer_.handle_frame(*stream, frame); !status) {
      protocol_errors.add();
      spdlog::warn("closing the connection to lock server {}: {}", server_id_,
                   status.error().to_string());
      co_return status;
    }
    has_received_frame_ = true;
    track_round_trips(get_lock_frame_type(frame));
  }
}

void LockServerLink::send_ping() {
  ping_times_.push_back(get_time());
  send_lock_frame(*stream_, LockFrameType::kPing);
}

// After a pause, the timer and the frames are handled in either order.
void LockServerLink::detect_long_pause() {
  if (const Instant now = get_iteration_time(); now >= next_ping_time_ + lease_ / 2) {
    resumption_time_ = next_ping_time_ = now;
  }
}

void LockServerLink::track_round_trips(LockFrameType received_type) {
  if (received_type == LockFrameType::kPong && !ping_times_.empty()) {
    const Instant now = get_time();
    if (now - ping_times_.front() <= lease_ / kSlowRoundTripsPerLease) {
      slow_ping_count_ = 0;
    } else if (ping_times_.front() >= counted_pong_time_) {  // One pause counts once.
      slow_ping_count_ = std::min(slow_ping_count_ + 1, kMinSlowPingCount);
      counted_pong_time_ = now;
    }
    ping_times_.pop_front();
  } else if (received_type == LockFrameType::kRevoke) {
    detect_long_pause();
    if (slow_ping_count_ == kMinSlowPingCount ||
        get_iteration_time() < resumption_time_ + lease_ / kSlowRoundTripsPerLease) {
      slow_ping_count_ = 0;
      resumption_time_ = Instant::min();
      observer_.handle_revocation_on_slow_link();
    }
  }
}

}  // namespace tandemfs
