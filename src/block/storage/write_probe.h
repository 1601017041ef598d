#pragma once

#include "block/storage/reserved_area.h"

namespace tandemfs {

// A block of the volume whose content means nothing, so that any host may write it at any time. It
// is a whole block, because a device with 4 KiB sectors rewrites a block whole.
inline constexpr uint64_t kWriteProbeOffset = 60 * kKibibyte;

// An owner with a standby keeps changing this sector. It is in the same 64 KiB, so a full thin pool
// that lets the standby's probe pass lets this write pass too.
inline constexpr uint64_t kOwnerProbeOffset = kReservedAreaBegin + 7 * kSectorBytes;

// Writes the block at kWriteProbeOffset. Returns false if a reservation excludes this host, which
// hides whether the device would accept the write.
Result<bool> probe_writes(File& image);

}  // namespace tandemfs
