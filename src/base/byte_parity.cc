#include "base/byte_parity.h"

#include <array>

namespace tandemfs {
namespace {

constexpr size_t kChunkBytes = 256;
constexpr auto kChunkWeights = [] {
  std::array<int16_t, kChunkBytes> weights{};
  for (size_t index = 0; index < kChunkBytes; ++index) {
    weights[index] = static_cast<int16_t>(kChunkBytes - index);
  }
  return weights;
}();

}  // namespace

// Within a chunk the weights are constants of 16 bits, so the compiler vectorizes both sums.
ByteParity compute_byte_parity(ByteSpan bytes) {
  ByteParity parity;
  for (; bytes.size() >= kChunkBytes; bytes = bytes.subspan(kChunkBytes)) {
    uint16_t sum = 0;
    int32_t weighted_sum = 0;
    for (size_t index = 0; index < kChunkBytes; ++index) {
      sum += bytes[index];
      weighted_sum += kChunkWeights[index] * int16_t{bytes[index]};
    }
    parity.weighted_sum += parity.sum * kChunkBytes + weighted_sum;
    parity.sum += sum;
  }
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
