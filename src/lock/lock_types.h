#pragma once

#include <cstddef>
#include <cstdint>

namespace tandemfs {

// An opaque resource name. Its numeric order is the global lock order.
using ResourceId = uint64_t;

enum class LockMode : uint8_t {
  kNone,
  kReference,    // Compatible with every mode. Never requested: it is what a referenced lock keeps.
  kShared,       // Compatible with kShared.
  kSharedWrite,  // Compatible with kSharedWrite. Covers no cached page.
  kExclusive,
};

inline constexpr size_t kMaxBroadcastMessageBytes = 16384;

}  // namespace tandemfs
