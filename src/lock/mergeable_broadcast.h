#pragma once

#include <cstdint>

namespace tandemfs {

// The broadcasts of one lock that have this argument run one at a time. All that wait share the
// next, whose notices can therefore reach a sender too.
inline constexpr uint64_t kMergeableBroadcast = 0;

}  // namespace tandemfs
