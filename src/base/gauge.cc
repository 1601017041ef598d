#include "base/gauge.h"

namespace tandemfs {

std::map<std::string, uint64_t> Gauge::get_all_values() {
  std::map<std::string, uint64_t> values;
  visit_all([&](const Gauge& gauge) {
    if (const uint64_t value = gauge.value_; value != kUnset) {
      values[gauge.get_name()] = value;
    }
  });
  return values;
}

}  // namespace tandemfs
