#include "net/cpu_load.h"

#include <fcntl.h>
#include <sched.h>

#include <array>
#include <charconv>

namespace tandemfs {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(10);

// /proc/loadavg reads like "0.20 0.18 0.12 3/80 11206", where 3 is the count. Returns 0 if it
// cannot be read.
int read_runnable_count(int load_file) {
  std::array<char, 128> buffer;
  const ssize_t byte_count = pread(load_file, buffer.data(), buffer.size(), 0);
  std::string_view text(buffer.data(), std::max<ssize_t>(byte_count, 0));
  text = text.substr(0, text.find('/'));
  text.remove_prefix(text.rfind(' ') + 1);
  int count = 0;
  std::from_chars(text.begin(), text.end(), count);
  return count;
}

}  // namespace

CpuLoad::CpuLoad() : load_file_(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)) {}

bool CpuLoad::has_spare_cpus(Instant now) {
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    cpu_set_t cpus;
    const int max_count = sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) / 2 : 0;
    const int runnable_count = max_count > 0 ? read_runnable_count(load_file_.get()) : 0;
    has_spare_cpus_ = runnable_count > 0 && runnable_count <= max_count;
  }
  return has_spare_cpus_;
}

}  // namespace tandemfs
