#pragma once

// Locates and corrects one wrong byte. A checksum alone cannot tell such damage in the last record
// of a log from a torn write.

#include "base/bytes.h"

namespace tandemfs {

struct ByteParity {
  uint32_t sum = 0;
  uint32_t weighted_sum = 0;  // Each byte is weighted by its distance from the end.
};

ByteParity compute_byte_parity(ByteSpan bytes);

// Changes the byte that explains the difference from `expected`, and returns whether there is one.
// Other damage can look the same, so the caller must verify the result. Works for up to 8 MiB.
bool correct_byte(std::span<uint8_t> bytes, ByteParity expected);

}  // namespace tandemfs
