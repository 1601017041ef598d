#pragma once

#include "block/storage/file.h"

namespace tandemfs {

// A block of the volume whose content means nothing, so that any host may write it at any time. It
// is a whole block, because a device with 4 KiB sectors rewrites a block whole.
inline constexpr uint64_t kWriteProbeOffset = 60 * kKibibyte;

// Writes that block of a volume. Returns false if a reservation excludes this host, which hides
// whether the device would accept the write.
Result<bool> probe_writes(File& image);

}  // namespace tandemfs
