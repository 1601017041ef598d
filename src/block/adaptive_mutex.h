#pragma once

#include <atomic>
#include <cstdint>

#include "base/injected_delay.h"

namespace tandemfs {

// A mutex that spins before it sleeps. Every write takes several that are held for a few
// microseconds, and a sleep would stall all connections of an event loop for far longer.
//
// The adaptive mutex of glibc spins for about 1 us, and ThreadSanitizer lets a thread hold only 64.
class AdaptiveMutex {
 public:
  void lock() {
    inject_delay();
    if (!try_lock()) {
      wait_for_lock();
    }
  }
  void unlock() {
    inject_delay();
    if (state_.exchange(kUnlocked, std::memory_order_release) == kAwaited) {
      wake_waiter();
    }
  }

 private:
  enum State : uint32_t { kUnlocked, kLocked, kAwaited };

  bool try_lock() {
    State expected = kUnlocked;
    return state_.compare_exchange_strong(expected, kLocked, std::memory_order_acquire);
  }
  void wait_for_lock();
  void wake_waiter();

  std::atomic<State> state_ = kUnlocked;
};

}  // namespace tandemfs
