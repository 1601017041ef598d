#include "base/counter.h"

#include <utility>

namespace tandemfs {
namespace {
constinit Counter* first_counter = nullptr;
}  // namespace

Counter::Counter(const char* name) noexcept
    : name_(name), next_(std::exchange(first_counter, this)) {}

std::map<std::string, uint64_t> Counter::get_all_values() {
  std::map<std::string, uint64_t> values;
  for (const Counter* counter = first_counter; counter != nullptr; counter = counter->next_) {
    values[counter->name_] = counter->value_.load(std::memory_order_relaxed);
  }
  return values;
}

}  // namespace tandemfs
