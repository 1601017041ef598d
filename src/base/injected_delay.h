#pragma once

// Marks a hand-off between threads, at which a test can preempt the calling thread. Without the
// CMake option TANDEMFS_PLANTED_BUGS, inject_delay is empty.

namespace tandemfs {

#ifdef TANDEMFS_PLANTED_BUGS
// Change it only while no other thread runs.
inline void (*delay_function)() = nullptr;
inline void inject_delay() {
  if (delay_function != nullptr) {
    delay_function();
  }
}
#else
constexpr void inject_delay() {}
#endif

}  // namespace tandemfs
