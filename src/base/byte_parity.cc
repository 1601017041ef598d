#include "base/byte_parity.h"

namespace tandemfs {

ByteParity compute_byte_parity(ByteSpan bytes) {
  ByteParity parity;
  for (const uint8_t byte : bytes) {
    parity.sum += byte;
    parity.weighted_sum += parity.sum;
  }
  return parity;
}

bool correct_byte(std::span<uint8_t> bytes, ByteParity expected) {
  const ByteParity actual = compute_byte_parity(bytes);
  const int64_t difference = static_cast<int32_t>(actual.sum - expected.sum);
  const int64_t weighted_difference =
      static_cast<int32_t>(actual.weighted_sum - expected.weighted_sum);
  if (difference == 0 || weighted_difference % difference != 0) {
    return false;
  }
  const int64_t distance = weighted_difference / difference;
  if (distance < 1 || distance > std::ssize(bytes)) {
    return false;
  }
  bytes[bytes.size() - distance] -= difference;
  return true;
}

}  // namespace tandemfs
