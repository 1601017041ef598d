#include "fs/buffer/temporary_file_writer.h"

#include <condition_variable>
#include <future>
#include <mutex>

#include "base/counter.h"
#include "base/detached_thread.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

// Above the 200 ms for which the kernel throttles a writer, and far below the default lease.
constexpr Duration kWriteTimeout = std::chrono::milliseconds(300);
constexpr Duration kBlockedWritePollInterval = std::chrono::milliseconds(20);
// The thread exits after this long without a write.
constexpr Duration kIdleTimeout = std::chrono::seconds(1);

Counter blocked_write_count("fs.blocked_temporary_file_writes");

bool is_pending(const std::shared_future<bool>& result) {
  return result.valid() && result.wait_for(Duration::zero()) != std::future_status::ready;
}

// Passes one write at a time from an event loop to its writer thread.
class WriteChannel : public std::enable_shared_from_this<WriteChannel> {
 public:
  bool is_blocked() const { return is_pending(last_result_); }

  // Waits up to kWriteTimeout for the result. Requires !is_blocked().
  std::shared_future<bool> start_write(TemporaryFileWrite write) {
    std::unique_lock lock(mutex_);
    // last_result_ keeps this function, but must not keep the file and the data.
    next_write_ = std::packaged_task<bool()>(
        [write = std::move(write)]() mutable { return std::exchange(write, {})(); });
    last_result_ = next_write_.get_future();
    has_thread_ = has_thread_ || start_detached_thread(std::bind_front(&WriteChannel::run_writes,
                                                                       shared_from_this()));
    if (!has_thread_) {
      std::exchange(next_write_, {})();
    }
    lock.unlock();
    write_added_.notify_one();
    if (last_result_.wait_for(kWriteTimeout) != std::future_status::ready) {
      blocked_write_count.add();
    }
    return last_result_;
  }

 private:
  void run_writes() {
    std::unique_lock lock(mutex_);
    while (write_added_.wait_for(lock, kIdleTimeout, [this] { return next_write_.valid(); })) {
      std::packaged_task<bool()> write = std::move(next_write_);
      lock.unlock();
      write();
      lock.lock();
    }
    has_thread_ = false;
  }

  std::shared_future<bool> last_result_;  // Only the event loop uses it.
  std::mutex mutex_;                      // Guards the fields below.
  std::condition_variable write_added_;
  std::packaged_task<bool()> next_write_;
  bool has_thread_ = false;
};

WriteChannel& get_channel() {
  thread_local const auto channel = std::make_shared<WriteChannel>();
  return *channel;
}

}  // namespace

bool try_temporary_file_write(TemporaryFileWrite write) {
  if (get_channel().is_blocked()) {
    return false;
  }
  const std::shared_future<bool> result = get_channel().start_write(std::move(write));
  return !is_pending(result) && result.get();
}

Task<bool> run_temporary_file_write(TemporaryFileWrite write) {
  while (get_channel().is_blocked()) {
    co_await sleep_for(kBlockedWritePollInterval);
  }
  const std::shared_future<bool> result = get_channel().start_write(std::move(write));
  while (is_pending(result)) {
    co_await sleep_for(kBlockedWritePollInterval);
  }
  co_return result.get();
}

}  // namespace tandemfs
