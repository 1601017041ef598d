#pragma once

// Bounds what peers without the cluster key can cost a server. Their connections have a limit of
// their own, at which the oldest is closed, so idle ones cannot keep a member from connecting.

#include <deque>

#include "net/network.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// Four times the connections that 256 nodes open to one server when it restarts.
inline constexpr size_t kMaxPendingHandshakeCount = 2048;

// Belongs to one scheduler.
class HandshakeLimiter {
 public:
  explicit HandshakeLimiter(size_t max_pending_count) : max_pending_count_(max_pending_count) {}

  // Runs `handshake`, and cancels it once `max_pending_count` later ones have started. Counts
  // failures, and logs at most one a second.
  template <typename T>
  Task<Result<T>> run_handshake(const Stream& stream, Task<Result<T>> handshake) {
    const std::shared_ptr<TaskScope> scope = create_scope();
    std::optional<Result<T>> result = co_await scope->run(std::move(handshake));
    if (!result) {
      result = make_error(ECONNABORTED, "too many later connections");
    }
    if (!*result) {
      record_failure(stream, result->error());
    }
    co_return std::move(*result);
  }

 private:
  std::shared_ptr<TaskScope> create_scope();
  void record_failure(const Stream& stream, const Error& error);

  size_t max_pending_count_;
  std::deque<std::weak_ptr<TaskScope>> scopes_;  // Of the latest handshakes, finished or not.
  Instant next_log_time_ = Instant::min();
  uint64_t failure_count_ = 0;  // Since the last log line.
};

}  // namespace tandemfs
