#include "simulation/simulation_log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace tandemfs {
namespace {

class SimulationPrefix final : public spdlog::custom_flag_formatter {
 public:
  explicit SimulationPrefix(const Simulator& simulator) : simulator_(simulator) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:10.6f} {:6}",
                   std::chrono::duration<double>(simulator_.get_elapsed_time()).count(),
                   dynamic_cast<SimulatedProcess&>(Scheduler::get_current()).get_host());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<SimulationPrefix>(simulator_);
  }

 private:
  const Simulator& simulator_;
};

}  // namespace

SimulationLog::SimulationLog(const Simulator& simulator, bool is_verbose) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<SimulationPrefix>('*', std::cref(simulator)).set_pattern("%* %L %v");
  auto logger = std::make_shared<spdlog::logger>("simulation",
                                                 std::make_shared<spdlog::sinks::stdout_sink_st>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(is_verbose ? spdlog::level::trace : spdlog::level::critical);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace tandemfs
