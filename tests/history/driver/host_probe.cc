#include "history/driver/host_probe.h"

#include <fcntl.h>

#include "base/file_descriptor.h"
#include "history/driver/process.h"

namespace tandemfs::history {
namespace {

constexpr Time kProbeInterval = 20 * kMillisecond;
// One interval and one durable write on a machine without other load.
constexpr Time kMaxIterationTime = 40 * kMillisecond;

}  // namespace

HostProbe::HostProbe(const std::filesystem::path& path)
    : thread_(
          [this, path](const std::stop_token& stop_token) { measure_delays(stop_token, path); }) {}

std::vector<std::pair<Time, Time>> HostProbe::collect_delays() {
  thread_ = {};
  return delays_;
}

void HostProbe::measure_delays(const std::stop_token& stop_token,
                               const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0600));
  Time deadline = get_wall_time() + kMaxIterationTime;
  while (!stop_token.stop_requested() && ::pwrite(file.get(), &deadline, sizeof(deadline), 0) > 0) {
    sleep_for(kProbeInterval);
    const Time now = get_wall_time();
    if (now > deadline) {
      delays_.emplace_back(deadline, now);
    }
    deadline = now + kMaxIterationTime;
  }
}

}  // namespace tandemfs::history
