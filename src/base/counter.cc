#include "base/counter.h"

namespace tandemfs {

std::map<std::string, uint64_t> Counter::get_all_values() {
  std::map<std::string, uint64_t> values;
  visit_all([&](const Counter& counter) { values[counter.get_name()] = counter.value_; });
  return values;
}

}  // namespace tandemfs
