#include "fuse/handlers/write_limiter.h"

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

Counter queued_write_count("fuse.queued_writes");

constexpr uint64_t kMaxActiveBytes = 32 * kMebibyte;
constexpr uint64_t kMaxAwaitedBytes = 16 * kMebibyte;  // In addition.
// A write of this size takes about as much memory as any other request, and never waits.
constexpr size_t kMaxUnlimitedWriteBytes = 16 * kKibibyte;
constexpr Duration kProgressTimeout = std::chrono::seconds(1);

}  // namespace

ReadyOrTask<Status> WriteLimiter::begin_write(size_t byte_count, Request& request,
                                              Event& is_awaited) {
  if (byte_count > kMaxUnlimitedWriteBytes &&
      (!queue_.empty() || active_bytes_ + byte_count > kMaxActiveBytes)) {
    return queue_write(byte_count, request, is_awaited);
  }
  active_bytes_ += byte_count;
  return Status();
}

Task<Status> WriteLimiter::queue_write(size_t byte_count, Request& request, Event& is_awaited) {
  queued_write_count.add();
  request.unload_message();
  co_await wait_for_turn(byte_count, is_awaited);
  CO_TRY(request.reload_message());
  active_bytes_ += byte_count;
  co_return {};
}

void WriteLimiter::end_write(size_t byte_count) {
  active_bytes_ -= byte_count;
  write_ended_.notify_all();
}

Task<> WriteLimiter::wait_for_turn(size_t byte_count, Event& is_awaited) {
  TaskScope queue_scope;
  const auto leave_queue = [&]() -> Task<> {
    co_await is_awaited.wait();
    queue_scope.close();
  };
  TaskScope watcher;
  watcher.spawn(leave_queue());
  if (!co_await queue_scope.run(wait_in_queue(queue_, kMaxActiveBytes - byte_count))) {
    co_await wait_in_queue(awaited_queue_, kMaxActiveBytes + kMaxAwaitedBytes - byte_count);
  }
}

Task<> WriteLimiter::wait_in_queue(IntrusiveList<QueuedWrite>& queue, uint64_t max_active_bytes) {
  QueuedWrite write;
  queue.push_back(write);
  BOOST_SCOPE_EXIT_ALL(&) {
    write.unlink();
    if (!queue.empty()) {
      queue.front().is_first.set();
    }
  };
  if (&queue.front() != &write) {
    co_await write.is_first.wait();
  }
  const Instant deadline = get_time() + kProgressTimeout;
  while (active_bytes_ > max_active_bytes) {
    // All active writes can be waiting for the locks of a failed node. The limit is then exceeded,
    // but not while this node serves no call at all.
    if (!co_await write_ended_.wait_until(deadline)) {
      std::ignore = co_await file_system_.get_inode_fields(file_system_.get_root());
      break;
    }
  }
}

}  // namespace tandemfs
