#pragma once

#include "base/counter.h"

namespace tandemfs {

inline uint64_t get_counter(const std::string& name) { return Counter::get_all_values().at(name); }

}  // namespace tandemfs
