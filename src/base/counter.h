#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace tandemfs {

// A process-wide event count. Define each at namespace scope; `name` is unique and static.
// Tests use the counts to verify that a rare path ran, and profiles to count work per delivery.
class Counter {
 public:
  explicit Counter(const char* name) noexcept;
  Counter(const Counter&) = delete;
  Counter& operator=(const Counter&) = delete;

  void add(uint64_t amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }

  static std::map<std::string, uint64_t> get_all_values();

 private:
  const char* name_;
  Counter* next_;
  std::atomic<uint64_t> value_ = 0;
};

}  // namespace tandemfs
