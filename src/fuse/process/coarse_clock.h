#pragma once

#include <chrono>
#include <ctime>

namespace tandemfs {

// Advances with the jiffies in which the kernel measures the timeouts of entries and attributes.
// Unlike get_time, it stops during a suspension.
struct CoarseClock {
  using duration = std::chrono::nanoseconds;
  using time_point = std::chrono::time_point<CoarseClock>;

  // How much longer a timeout can last by this clock: three ticks at the lowest CONFIG_HZ.
  static constexpr duration kTimeoutError = std::chrono::milliseconds(30);

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
};

}  // namespace tandemfs
