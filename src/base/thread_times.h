#pragma once

#include <chrono>
#include <filesystem>

namespace tandemfs {

struct ThreadTimes {
  std::chrono::nanoseconds cpu_time{};
  std::chrono::nanoseconds run_queue_time{};  // Runnable, and waiting for a CPU.
};

// `thread_directory` is in procfs. Returns zeros if the thread has exited.
ThreadTimes read_thread_times(const std::filesystem::path& thread_directory = "/proc/thread-self");

}  // namespace tandemfs
