#include "block/adaptive_mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter sleep_counter("block.server.mutex_sleeps");

// About the cost of a sleep and a wakeup in a virtual machine.
constexpr std::chrono::microseconds kSpinDuration(20);

}  // namespace

void AdaptiveMutex::wait_for_lock() {
  const auto deadline = std::chrono::steady_clock::now() + kSpinDuration;
  while (std::chrono::steady_clock::now() < deadline) {
    if (state_.load(std::memory_order_relaxed) == kUnlocked && try_lock()) {
      return;
    }
  }
  while (state_.exchange(kAwaited, std::memory_order_acquire) != kUnlocked) {
    sleep_counter.add();
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kAwaited, nullptr);
  }
}

void AdaptiveMutex::wake_waiter() { syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1); }

}  // namespace tandemfs
