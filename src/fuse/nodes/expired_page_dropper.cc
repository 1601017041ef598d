#include "fuse/nodes/expired_page_dropper.h"

#include <unistd.h>

#include <functional>

#include "base/check.h"
#include "fuse/process/thread_group.h"
#include "fuse/protocol/notifications.h"

namespace tandemfs {
namespace {

// It only starts a thread, so an invalidation that is merely slow does no harm.
constexpr std::chrono::microseconds kStallTimeout(100);
constexpr uint64_t kPartsPerSplit = 16;
constexpr size_t kMaxWorkerCount = 2048;

}  // namespace

ExpiredPageDropper::ExpiredPageDropper(int device)
    : device_(device), supervisor_(std::bind_front(&ExpiredPageDropper::supervise_workers, this)) {}

void ExpiredPageDropper::add_node(NodeId node) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back({node});
  node_added_.notify_one();
}

void ExpiredPageDropper::supervise_workers(const std::stop_token& stop) {
  ThreadGroup workers;
  std::unique_lock lock(mutex_);
  for (uint64_t id = 1; node_added_.wait(lock, stop, [&] { return !queue_.empty(); }); ++id) {
    active_worker_id_ = id;
    ++worker_count_;
    // Expired pages must not wait. The notifier's exit frees its threads for the watchdog.
    CHECK(workers.start_thread(&ExpiredPageDropper::run_worker, this, id));
    while (active_worker_id_ != 0) {
      const uint64_t previous_started_count = started_count_;
      lock.unlock();
      std::this_thread::sleep_for(kStallTimeout);
      lock.lock();
      if (active_invalidation_ && started_count_ == previous_started_count &&
          worker_count_ < kMaxWorkerCount) {
        split_invalidation(*active_invalidation_);
        active_invalidation_.reset();
        active_worker_id_ = 0;
      }
    }
  }
}

void ExpiredPageDropper::run_worker(uint64_t worker_id) {
  std::unique_lock lock(mutex_);
  while (active_worker_id_ == worker_id && !queue_.empty()) {
    const auto [node, range] = active_invalidation_.emplace(queue_.front());
    queue_.pop_front();
    ++started_count_;
    lock.unlock();
    drop_kernel_pages(device_, node, range.start, range.end - range.start);
    lock.lock();
  }
  if (active_worker_id_ == worker_id) {
    active_invalidation_.reset();
    active_worker_id_ = 0;
  }
  --worker_count_;
}

void ExpiredPageDropper::split_invalidation(const Invalidation& invalidation) {
  const auto [start, end] = invalidation.range;
  const uint64_t part_bytes = std::max<uint64_t>((end - start) / kPartsPerSplit, getpagesize());
  if (part_bytes < end - start) {
    for (uint64_t offset = start; offset < end; offset += part_bytes) {
      queue_.push_back({invalidation.node, {offset, offset + part_bytes}});
    }
  }
}

}  // namespace tandemfs
