#pragma once

#include <xxhash.h>

#include "base/bytes.h"

namespace tandemfs {

inline uint64_t compute_checksum(ByteSpan bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tandemfs
