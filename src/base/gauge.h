#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace tandemfs {

// A process-wide level, for metrics. Define each at namespace scope; `name` is unique and static.
class Gauge {
 public:
  explicit Gauge(const char* name) noexcept;
  Gauge(const Gauge&) = delete;
  Gauge& operator=(const Gauge&) = delete;

  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }

  // Omits the gauges that have never been set, which belong to another kind of process.
  static std::map<std::string, uint64_t> get_all_values();

 private:
  static constexpr uint64_t kUnset = UINT64_MAX;

  const char* name_;
  Gauge* next_;
  std::atomic<uint64_t> value_ = kUnset;
};

}  // namespace tandemfs
