#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <set>

#include "base/result.h"

namespace tandemfs {

// Makes the failure of a sync permanent. Linux reports a writeback error once, to whichever sync
// of the open file sees it first, and marks the pages clean. A sync that returns 0 has therefore
// succeeded only if no earlier or concurrent one fails. Thread-safe.
class SyncGuard {
 public:
  Status run_sync(const std::function<Status()>& sync) {
    TRY(get_status());
    std::unique_lock lock(mutex_);
    const uint64_t ticket = next_ticket_++;
    running_tickets_.insert(ticket);
    lock.unlock();
    if (const Status status = sync(); !status) {
      fail(status.error());
    }
    lock.lock();
    running_tickets_.erase(ticket);
    sync_finished_.notify_all();
    sync_finished_.wait(lock, [this, end_ticket = next_ticket_] {
      return running_tickets_.empty() || *running_tickets_.begin() >= end_ticket;
    });
    return get_status();
  }

  void fail(const Error& cause) {
    const std::lock_guard lock(mutex_);
    if (!has_failed_) {
      cause_ = {EIO, cause.to_string()};
      has_failed_ = true;
    }
  }

  Status get_status() const { return has_failed_ ? Status(tl::unexpect, cause_) : Status(); }

 private:
  std::mutex mutex_;
  std::condition_variable sync_finished_;
  uint64_t next_ticket_ = 0;            // Guarded by mutex_.
  std::set<uint64_t> running_tickets_;  // Guarded by mutex_.
  Error cause_;                         // Constant once has_failed_ is set.
  std::atomic<bool> has_failed_ = false;
};

}  // namespace tandemfs
