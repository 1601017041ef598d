#include "runtime/scheduler.h"

#include <utility>

#include "base/check.h"

namespace tandemfs {
namespace {
thread_local Scheduler* current_scheduler = nullptr;
}  // namespace

void Waiter::suspend(std::coroutine_handle<> suspended) {
  handle = suspended;
  scheduler = &Scheduler::get_current();
  if (deadline != Instant::max()) {
    scheduler->timers_.insert(*this);
  }
}

void Waiter::wake() {
  ListHook::unlink();
  boost::intrusive::set_base_hook<AutoUnlink>::unlink();
  scheduler->ready_.push_back(*this);
}

Scheduler& Scheduler::get_current() {
  CHECK(current_scheduler != nullptr);
  return *current_scheduler;
}

Scheduler::Activation::Activation(Scheduler& scheduler)
    : previous_(std::exchange(current_scheduler, &scheduler)) {}

Scheduler::Activation::~Activation() { current_scheduler = previous_; }

void Scheduler::run_ready_coroutines() {
  const Activation activation(*this);
  const Instant now = get_time();
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    Waiter& waiter = *timers_.begin();
    waiter.timed_out = true;
    waiter.wake();
  }
  while (!ready_.empty()) {
    const std::coroutine_handle<> handle = ready_.front().handle;
    ready_.pop_front();
    handle.resume();
  }
}

std::optional<Instant> Scheduler::get_next_deadline() const {
  if (timers_.empty()) {
    return std::nullopt;
  }
  return timers_.begin()->deadline;
}

}  // namespace tandemfs
