#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace tandemfs {

// Called often, with the name of the current pass and the units that it has done and has in total.
using ProgressCallback =
    std::function<void(std::string_view pass, uint64_t done_count, uint64_t total_count)>;

inline void ignore_progress(std::string_view /*pass*/, uint64_t /*done*/, uint64_t /*total*/) {}

}  // namespace tandemfs
