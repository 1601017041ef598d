#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "base/named_metric.h"

namespace tandemfs {

// A process-wide event count. Its name is unique.
// Tests use the counts to verify that a rare path ran, and profiles to count work per delivery.
class Counter : public NamedMetric<Counter> {
 public:
  explicit Counter(const char* name) noexcept : NamedMetric(name) {}

  void add(uint64_t amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }

  static std::map<std::string, uint64_t> get_all_values();

 private:
  std::atomic<uint64_t> value_ = 0;
};

}  // namespace tandemfs
