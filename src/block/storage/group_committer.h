#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/result.h"
#include "runtime/scheduler.h"

namespace tandemfs {

// Runs a commit function on its own thread, once for all requests that arrived since the
// previous commit started. Thread-safe.
class GroupCommitter {
 public:
  using Callback = std::function<void(const Status&)>;

  // Commits start at least `min_interval` apart.
  GroupCommitter(std::function<Status()> commit, Duration min_interval);
  // Serves the pending requests first.
  ~GroupCommitter();

  // Calls `callback`, unless it is empty, on the committer's thread with the result of a commit
  // that starts after this call. Returns the number of that commit.
  uint64_t request_commit(Callback callback);

  // The number of the first commit that has not started.
  uint64_t get_next_commit_number() const { return next_commit_number_; }

 private:
  void run_commits();

  const std::function<Status()> commit_;
  const Duration min_interval_;
  std::mutex mutex_;
  std::condition_variable request_arrived_;
  std::vector<Callback> callbacks_;               // Guarded by mutex_.
  bool is_requested_ = false;                     // Guarded by mutex_.
  bool is_stopping_ = false;                      // Guarded by mutex_.
  std::atomic<uint64_t> next_commit_number_ = 1;  // Set under mutex_.
  std::jthread thread_;
};

}  // namespace tandemfs
