#include "base/gauge.h"

#include <utility>

namespace tandemfs {
namespace {
constinit Gauge* first_gauge = nullptr;
}  // namespace

Gauge::Gauge(const char* name) noexcept : name_(name), next_(std::exchange(first_gauge, this)) {}

std::map<std::string, uint64_t> Gauge::get_all_values() {
  std::map<std::string, uint64_t> values;
  for (const Gauge* gauge = first_gauge; gauge != nullptr; gauge = gauge->next_) {
    if (const uint64_t value = gauge->value_.load(std::memory_order_relaxed); value != kUnset) {
      values[gauge->name_] = value;
    }
  }
  return values;
}

}  // namespace tandemfs
