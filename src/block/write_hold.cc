#include "block/write_hold.h"

namespace tandemfs {
namespace {
constexpr std::chrono::microseconds kPollInterval(500);
}  // namespace

Status WriteHold::run_write(const std::function<Status()>& write) {
  std::unique_lock lock(mutex_);
  while (Clock::now() < end_time_) {
    hold_ended_.wait_until(lock, Clock::time_point(end_time_));
  }
  ++running_write_count_;
  lock.unlock();
  Status status = next_gate_.run_write(write);
  lock.lock();
  --running_write_count_;
  return status;
}

Task<uint64_t> WriteHold::start_hold(Duration timeout) {
  std::optional<uint64_t> hold_id = try_start_hold(timeout);
  while (!hold_id) {
    co_await sleep_for(kPollInterval);
    hold_id = try_start_hold(timeout);
  }
  while (is_draining(*hold_id)) {
    co_await sleep_for(kPollInterval);
  }
  co_return *hold_id;
}

bool WriteHold::end_hold(uint64_t hold_id) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (hold_id != hold_id_ || now >= end_time_) {
    return false;
  }
  end_time_ = now;
  hold_ended_.notify_all();
  return true;
}

std::optional<uint64_t> WriteHold::try_start_hold(Duration timeout) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (now < end_time_ + 2 * (end_time_ - start_time_)) {
    return std::nullopt;
  }
  start_time_ = now;
  end_time_ = now + timeout;
  return ++hold_id_;
}

bool WriteHold::is_draining(uint64_t hold_id) {
  const std::lock_guard lock(mutex_);
  return hold_id == hold_id_ && running_write_count_ > 0 && Clock::now() < end_time_;
}

}  // namespace tandemfs
