#pragma once

#include <gtest/gtest.h>
#include <sched.h>

#include <future>
#include <thread>

namespace tandemfs {

inline void pin_thread(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
}

// Keeps the ordinary threads that are pinned to `cpu` from running, for at most half a second.
// Returns no thread if real-time scheduling is not permitted.
inline std::jthread occupy_cpu(int cpu) {
  std::promise<bool> is_occupied;
  std::future<bool> result = is_occupied.get_future();
  std::jthread thread(
      [cpu, is_occupied = std::move(is_occupied)](const std::stop_token& stop) mutable {
        const sched_param parameters{.sched_priority = 1};
        const bool is_real_time = sched_setscheduler(0, SCHED_FIFO, &parameters) == 0;
        pin_thread(cpu);
        is_occupied.set_value(is_real_time);
        const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(500);
        while (!stop.stop_requested() && std::chrono::steady_clock::now() < deadline) {
        }
      });
  return result.get() ? std::move(thread) : std::jthread();
}

}  // namespace tandemfs
