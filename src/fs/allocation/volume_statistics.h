#pragma once

#include "fs/allocation/context.h"

namespace tandemfs {

// Sums the region table, and counts the retained space of all nodes as free. Each call upgrades
// some region pages of format version 1, whose free bytes are a lower bound.
Task<Result<VolumeStatistics>> compute_volume_statistics(AllocationContext& session);

}  // namespace tandemfs
