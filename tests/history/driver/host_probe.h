#pragma once

#include <filesystem>
#include <thread>
#include <vector>

#include "history/record.h"

namespace tandemfs::history {

// Measures when this machine delays a thread that only sleeps and syncs a local file. The
// filesystem under test cannot be faster than that.
class HostProbe {
 public:
  // Creates the file `path`.
  explicit HostProbe(const std::filesystem::path& path);

  // Ends the probe, and returns the start and the end of each delay.
  std::vector<std::pair<Time, Time>> collect_delays();

 private:
  void measure_delays(const std::stop_token& stop_token, const std::filesystem::path& path);

  std::vector<std::pair<Time, Time>> delays_;
  std::jthread thread_;
};

}  // namespace tandemfs::history
