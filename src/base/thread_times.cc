#include "base/thread_times.h"

#include <cstdint>
#include <fstream>

namespace tandemfs {

ThreadTimes read_thread_times(const std::filesystem::path& thread_directory) {
  int64_t cpu_ns = 0;
  int64_t run_queue_ns = 0;
  std::ifstream(thread_directory / "schedstat") >> cpu_ns >> run_queue_ns;
  return {std::chrono::nanoseconds(cpu_ns), std::chrono::nanoseconds(run_queue_ns)};
}

}  // namespace tandemfs
