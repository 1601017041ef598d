#include "net/handshake_limiter.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter failed_handshake_counter("net.failed_handshakes");

}  // namespace

std::shared_ptr<TaskScope> HandshakeLimiter::create_scope() {
  if (scopes_.size() == max_pending_count_) {
    if (const std::shared_ptr<TaskScope> oldest = scopes_.front().lock()) {
      oldest->close();
    }
    scopes_.pop_front();
  }
  auto scope = std::make_shared<TaskScope>();
  scopes_.push_back(scope);
  return scope;
}

void HandshakeLimiter::record_failure(const Stream& stream, const Error& error) {
  failed_handshake_counter.add();
  ++failure_count_;
  if (get_time() >= next_log_time_) {
    next_log_time_ = get_time() + std::chrono::seconds(1);
    spdlog::warn("handshake with {} failed: {} ({} failed since the last such line)",
                 stream.get_peer_name(), error.to_string(), std::exchange(failure_count_, 0));
  }
}

}  // namespace tandemfs
