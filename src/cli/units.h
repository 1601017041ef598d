#pragma once

#include <string_view>

#include "base/result.h"
#include "runtime/scheduler.h"

namespace tandemfs {

// Parses "0", or a non-negative number of at most one day with the unit ns, us, ms or s.
Result<Duration> parse_duration(std::string_view text);

// The inverse of parse_duration, in the largest unit that is exact.
std::string format_duration(Duration duration);

// CLI11 reads a number with a leading zero as octal.
std::string strip_leading_zeros(const std::string& text);

// Parses a byte count with an optional binary suffix, such as 512M.
Result<uint64_t> parse_size(std::string_view text);

// Such as "1.5 GiB".
std::string format_size(uint64_t bytes);

}  // namespace tandemfs
