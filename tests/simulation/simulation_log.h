#pragma once

#include <spdlog/spdlog.h>

#include "simulator/simulator.h"

namespace tandemfs {

// For its lifetime, sends log messages to standard output with the simulated time and the host of
// the current process, or discards them unless `is_verbose`.
class SimulationLog {
 public:
  SimulationLog(const Simulator& simulator, bool is_verbose);
  SimulationLog(const SimulationLog&) = delete;
  SimulationLog& operator=(const SimulationLog&) = delete;
  ~SimulationLog() { spdlog::set_default_logger(previous_logger_); }

 private:
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

}  // namespace tandemfs
