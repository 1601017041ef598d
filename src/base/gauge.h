#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "base/named_metric.h"

namespace tandemfs {

// A process-wide level, for metrics. Its name is unique.
class Gauge : public NamedMetric<Gauge> {
 public:
  explicit Gauge(const char* name) noexcept : NamedMetric(name) {}

  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }

  // Omits the gauges that have never been set, which belong to another kind of process.
  static std::map<std::string, uint64_t> get_all_values();

 private:
  static constexpr uint64_t kUnset = UINT64_MAX;

  std::atomic<uint64_t> value_ = kUnset;
};

}  // namespace tandemfs
