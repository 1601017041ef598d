#pragma once

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects AVX2 or AVX-512 at run time.
#endif

#include "base/bytes.h"

namespace tandemfs {

inline uint64_t compute_checksum(ByteSpan bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tandemfs
