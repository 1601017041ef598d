#include "base/byte_parity.h"

#include <cstring>

namespace tandemfs {
namespace {

constexpr uint32_t kRowBytes = 16;
// The weighted sum of a column of this many bytes fits in 16 bits.
constexpr uint32_t kRowCount = 16;
constexpr uint32_t kChunkBytes = kRowBytes * kRowCount;

// Compilers vectorize the plain loop with a third of this speed.
using NarrowSums [[gnu::vector_size(kRowBytes)]] = uint16_t;
using WideSums [[gnu::vector_size(2 * kRowBytes)]] = uint32_t;

// The ByteParity of each even or each odd column.
struct ColumnParities {
  void add_chunk(const uint8_t* chunk, int shift) {
    NarrowSums chunk_sums{};
    NarrowSums chunk_weighted_sums{};
    for (size_t row = 0; row < kRowCount; ++row) {
      NarrowSums pairs;
      std::memcpy(&pairs, chunk + row * kRowBytes, kRowBytes);
      chunk_sums += (pairs >> shift) & 0xff;
      chunk_weighted_sums += chunk_sums;
    }
    weighted_sums += sums * kRowCount + __builtin_convertvector(chunk_weighted_sums, WideSums);
    sums += __builtin_convertvector(chunk_sums, WideSums);
  }

  void add_to(ByteParity& parity, uint32_t first_column) const {
    for (uint32_t index = 0; index < kRowBytes / 2; ++index) {
      parity.sum += sums[index];
      parity.weighted_sum +=
          weighted_sums[index] * kRowBytes - sums[index] * (first_column + 2 * index);
    }
  }

  WideSums sums{};
  WideSums weighted_sums{};
};

}  // namespace

ByteParity compute_byte_parity(ByteSpan bytes) {
  ColumnParities even_columns;
  ColumnParities odd_columns;
  for (; bytes.size() >= kChunkBytes; bytes = bytes.subspan(kChunkBytes)) {
    even_columns.add_chunk(bytes.data(), 0);
    odd_columns.add_chunk(bytes.data(), 8);
  }
  ByteParity parity;
  even_columns.add_to(parity, 0);
  odd_columns.add_to(parity, 1);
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
