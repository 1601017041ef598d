#include "net/cpu_load.h"

#include <fcntl.h>
#include <sched.h>

#include <array>
#include <sstream>

namespace tandemfs {
namespace {
constexpr Duration kSampleInterval = std::chrono::milliseconds(10);
}  // namespace

CpuLoad::CpuLoad() : load_file_(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)) {}

bool CpuLoad::has_spare_cpus(Instant now) {
  if (now < next_sample_time_) {
    return has_spare_cpus_;
  }
  next_sample_time_ = now + kSampleInterval;
  std::array<char, 128> text{};
  cpu_set_t cpus;
  std::string average;
  int runnable_count = 0;
  has_spare_cpus_ =
      pread(load_file_.get(), text.data(), text.size() - 1, 0) > 0 &&
      std::istringstream(text.data()) >> average >> average >> average >> runnable_count &&
      sched_getaffinity(0, sizeof(cpus), &cpus) == 0 && runnable_count <= CPU_COUNT(&cpus) / 2;
  return has_spare_cpus_;
}

}  // namespace tandemfs
