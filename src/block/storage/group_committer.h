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

  static constexpr std::chrono::milliseconds kMaxCommitDelay{2};

  // Commits start at least `min_interval` apart.
  GroupCommitter(const char* thread_name, std::function<Status()> commit, Duration min_interval);
  // Serves the pending requests first, but not a delayed one.
  ~GroupCommitter();

  // Returns the number of a commit that starts after this call.
  uint64_t request_commit();

  // Makes a commit start within kMaxCommitDelay, or that long after the one in progress. The delay
  // keeps the disk free for a commit that somebody is about to wait for.
  void request_delayed_commit();

  // Calls `callback`, on any thread, once the requested commit `commit_number` has ended. It counts
  // as successful once it or a later one has succeeded.
  void call_after_commit(uint64_t commit_number, Callback callback);
  bool has_succeeded(uint64_t commit_number) const { return commit_number <= succeeded_number_; }

  // Requests a commit and blocks until it has ended.
  Status run_commit();

  // The number of the first commit that has not started.
  uint64_t get_next_commit_number() const { return next_commit_number_; }

 private:
  // Returns false if the committer is stopping.
  bool wait_for_request(std::unique_lock<std::mutex>& lock);
  void run_commits(const char* thread_name);

  const std::function<Status()> commit_;
  const Duration min_interval_;
  std::mutex mutex_;
  std::condition_variable request_arrived_;
  std::vector<Callback> running_callbacks_;        // Of the commit in progress. Guarded by mutex_.
  std::vector<Callback> next_callbacks_;           // Guarded by mutex_.
  Status status_;                                  // Of the last commit. Guarded by mutex_.
  std::atomic<uint64_t> succeeded_number_ = 0;     // Set under mutex_.
  uint64_t ended_number_ = 0;                      // Guarded by mutex_.
  std::atomic<bool> has_delayed_request_ = false;  // Set under mutex_.
  bool is_idle_ = false;                           // Waiting without a timeout. Guarded by mutex_.
  bool is_requested_ = false;                      // Guarded by mutex_.
  bool is_stopping_ = false;                       // Guarded by mutex_.
  std::atomic<uint64_t> next_commit_number_ = 1;   // Set under mutex_.
  std::jthread thread_;
};

}  // namespace tandemfs
