#include "fuse/write_limiter.h"

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/spooled_bytes.h"

namespace tandemfs {
namespace {

Counter queued_write_count("fuse.queued_writes");

constexpr uint64_t kMaxActiveBytes = 32 * kMebibyte;
// A write of this size takes about as much memory as any other request, and never waits.
constexpr size_t kMaxUnlimitedWriteBytes = 16 * kKibibyte;
constexpr Duration kProgressTimeout = std::chrono::seconds(1);

}  // namespace

Task<Status> WriteLimiter::begin_write(Bytes& data) {
  const size_t byte_count = data.size();
  if (byte_count > kMaxUnlimitedWriteBytes &&
      (!queue_.empty() || active_bytes_ + byte_count > kMaxActiveBytes)) {
    queued_write_count.add();
    const SpooledBytes spooled(std::exchange(data, {}));
    co_await wait_for_turn(byte_count);
    data = CO_TRY(spooled.read_bytes());
  }
  active_bytes_ += byte_count;
  co_return {};
}

void WriteLimiter::end_write(size_t byte_count) {
  active_bytes_ -= byte_count;
  write_ended_.notify_all();
}

Task<> WriteLimiter::wait_for_turn(size_t byte_count) {
  QueuedWrite write;
  queue_.push_back(write);
  BOOST_SCOPE_EXIT_ALL(&) {
    write.unlink();
    if (!queue_.empty()) {
      queue_.front().is_first.set();
    }
  };
  if (&queue_.front() != &write) {
    co_await write.is_first.wait();
  }
  const Instant deadline = get_time() + kProgressTimeout;
  while (active_bytes_ + byte_count > kMaxActiveBytes) {
    // Through the append locks of two nodes, all active writes can be waiting for queued ones. The
    // limit is then exceeded, but not while the node serves no call at all.
    if (!co_await write_ended_.wait_until(deadline)) {
      std::ignore = co_await file_system_.get_inode_fields(file_system_.get_root());
      break;
    }
  }
}

}  // namespace tandemfs
