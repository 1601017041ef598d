#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <optional>

#include "base/check.h"

namespace tandemfs {

using Duration = std::chrono::nanoseconds;
// Time since an arbitrary origin on the process's monotonic clock, which counts suspend.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
// Elements derive from ListHook and leave the list when they are destroyed.
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

class Scheduler;

// A suspended coroutine. It is in at most one list (a wait queue or the ready queue), and may
// also have a deadline.
struct Waiter : ListHook, boost::intrusive::set_base_hook<AutoUnlink> {
  std::coroutine_handle<> handle;
  Scheduler* scheduler = nullptr;
  Instant deadline = Instant::max();
  // If set, the scheduler resumes the coroutine only if this returns true.
  bool (*should_resume)(Waiter&) = nullptr;
  bool timed_out = false;

  // Registers the coroutine, and `deadline` if set, with the current scheduler.
  void suspend(std::coroutine_handle<> suspended);
  // Moves the coroutine to its scheduler's ready queue. Never resumes it inline.
  void wake();

  friend bool operator<(const Waiter& left, const Waiter& right) {
    return left.deadline < right.deadline;
  }
};

// The ready queue, timers, clocks and randomness of one single-threaded event loop. The real
// event loop and each simulated process derive from it.
class Scheduler {
 public:
  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  virtual ~Scheduler() = default;

  virtual Instant get_time() = 0;
  // The time at which this loop iteration began, which needs no clock read. Never use it for a
  // lease.
  Instant get_iteration_time() const { return iteration_time_; }
  // Nanoseconds since the Unix epoch. May jump in either direction.
  virtual int64_t get_wall_time_ns() = 0;
  virtual uint64_t generate_random() = 0;

  static Scheduler& get_current() {
    CHECK(current_ != nullptr);
    return *current_;
  }

  // Makes a scheduler current on this thread for the lifetime of the object.
  class Activation {
   public:
    explicit Activation(Scheduler& scheduler);
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;
    ~Activation();

   private:
    Scheduler* previous_;
  };

  // Resumes the coroutines that are ready or whose deadline has passed, and those they wake.
  void run_ready_coroutines();
  bool has_ready_coroutines() const { return !ready_.empty(); }
  std::optional<Instant> get_next_deadline() const;

 private:
  friend struct Waiter;

  static constinit inline thread_local Scheduler* current_ = nullptr;

  Instant iteration_time_;
  IntrusiveList<Waiter> ready_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
};

inline Instant get_time() { return Scheduler::get_current().get_time(); }
inline Instant get_iteration_time() { return Scheduler::get_current().get_iteration_time(); }
inline int64_t get_wall_time_ns() { return Scheduler::get_current().get_wall_time_ns(); }
inline uint64_t generate_random() { return Scheduler::get_current().generate_random(); }

}  // namespace tandemfs
