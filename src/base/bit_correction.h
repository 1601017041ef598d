#pragma once

#include <spdlog/spdlog.h>

#include <array>
#include <bit>
#include <climits>
#include <optional>

namespace tandemfs {

// Returns `value` with at most one bit inverted so that `is_valid` holds, or nullopt.
template <typename T, typename Predicate>
std::optional<T> correct_bit(const T& value, std::string_view description,
                             const Predicate& is_valid) {
  if (is_valid(value)) {
    return value;
  }
  for (size_t bit = 0; bit < sizeof(T) * CHAR_BIT; ++bit) {
    auto flipped = std::bit_cast<std::array<uint8_t, sizeof(T)>>(value);
    flipped[bit / CHAR_BIT] ^= 1 << (bit % CHAR_BIT);
    if (const auto candidate = std::bit_cast<T>(flipped); is_valid(candidate)) {
      spdlog::warn("corrected a bit in {}", description);
      return candidate;
    }
  }
  return std::nullopt;
}

}  // namespace tandemfs
