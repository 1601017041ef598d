#include "block/storage/group_committer.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>

#include "base/injected_delay.h"

namespace tandemfs {
namespace {

// The first version of struct sched_attr, whose kernel header conflicts with glibc 2.36.
struct SchedulerAttributes {
  uint32_t size = sizeof(SchedulerAttributes);
  uint32_t policy = sched_getscheduler(0);
  uint64_t flags = 0;
  int32_t nice = getpriority(PRIO_PROCESS, 0);
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

// A commit sleeps several times, and all writers wait whenever it then finds the CPUs busy. From
// Linux 6.12, a thread with a short slice preempts others when it wakes, and gets no larger share.
void request_short_time_slice() {
  const SchedulerAttributes attributes{.runtime_ns = 100'000};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

GroupCommitter::GroupCommitter(const char* thread_name, std::function<Status()> commit,
                               Duration min_interval)
    : commit_(std::move(commit)),
      min_interval_(min_interval),
      thread_([this, thread_name] { run_commits(thread_name); }) {}

GroupCommitter::~GroupCommitter() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  request_arrived_.notify_one();
}

uint64_t GroupCommitter::request_commit() {
  std::unique_lock lock(mutex_);
  const uint64_t commit_number = next_commit_number_;
  if (!std::exchange(is_requested_, true)) {
    lock.unlock();
    request_arrived_.notify_one();
  }
  return commit_number;
}

void GroupCommitter::request_delayed_commit() {
  if (has_delayed_request_) {
    return;
  }
  const std::lock_guard lock(mutex_);
  has_delayed_request_ = true;
  if (is_idle_) {
    request_arrived_.notify_one();
  }
}

void GroupCommitter::call_after_commit(uint64_t commit_number, Callback callback) {
  std::unique_lock lock(mutex_);
  if (commit_number > ended_number_) {
    (commit_number == next_commit_number_ ? next_callbacks_ : running_callbacks_)
        .push_back(std::move(callback));
    return;
  }
  const Status status = has_succeeded(commit_number) ? Status() : status_;
  lock.unlock();
  callback(status);
}

Status GroupCommitter::run_commit() {
  const auto promise = std::make_shared<std::promise<Status>>();
  std::future<Status> future = promise->get_future();
  call_after_commit(request_commit(),
                    [promise](const Status& status) { promise->set_value(status); });
  return future.get();
}

bool GroupCommitter::wait_for_request(std::unique_lock<std::mutex>& lock) {
  const auto is_urgent = [this] { return is_requested_ || is_stopping_; };
  while (!request_arrived_.wait_for(lock, kMaxCommitDelay, is_urgent) && !has_delayed_request_) {
    is_idle_ = true;
    request_arrived_.wait(lock, [&] { return is_urgent() || has_delayed_request_; });
    is_idle_ = false;
  }
  has_delayed_request_ = false;
  return std::exchange(is_requested_, false) || !is_stopping_;
}

void GroupCommitter::run_commits(const char* thread_name) {
  prctl(PR_SET_NAME, thread_name);
  prctl(PR_SET_TIMERSLACK, 1);  // The default of 50 us would lengthen every interval.
  request_short_time_slice();
  std::vector<Callback> callbacks;
  while (true) {
    std::unique_lock lock(mutex_);
    if (!wait_for_request(lock)) {
      return;
    }
    running_callbacks_.swap(next_callbacks_);
    const uint64_t commit_number = next_commit_number_++;
    lock.unlock();

    const auto start_time = std::chrono::steady_clock::now();
    inject_delay();
    const Status status = commit_();
    inject_delay();

    lock.lock();
    status_ = status;
    ended_number_ = commit_number;
    if (status) {
      succeeded_number_ = commit_number;
    }
    callbacks.swap(running_callbacks_);
    lock.unlock();
    for (const Callback& callback : callbacks) {
      callback(status);
    }
    callbacks.clear();
    std::this_thread::sleep_until(start_time + min_interval_);
  }
}

}  // namespace tandemfs
