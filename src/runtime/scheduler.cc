#include "runtime/scheduler.h"

#include <utility>

namespace tandemfs {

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

Scheduler::Activation::Activation(Scheduler& scheduler)
    : previous_(std::exchange(current_, &scheduler)) {}

Scheduler::Activation::~Activation() { current_ = previous_; }

void Scheduler::run_ready_coroutines() {
  const Activation activation(*this);
  iteration_time_ = get_time();
  while (!timers_.empty() && timers_.begin()->deadline <= iteration_time_) {
    Waiter& waiter = *timers_.begin();
    waiter.timed_out = true;
    waiter.wake();
  }
  while (!ready_.empty()) {
    Waiter& waiter = ready_.front();
    ready_.pop_front();
    if (waiter.should_resume == nullptr || waiter.should_resume(waiter)) {
      waiter.handle.resume();
    }
  }
}

std::optional<Instant> Scheduler::get_next_deadline() const {
  if (timers_.empty()) {
    return std::nullopt;
  }
  return timers_.begin()->deadline;
}

}  // namespace tandemfs
