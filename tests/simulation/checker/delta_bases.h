#pragma once

#include "format/superblock.h"
#include "simulator/simulated_disk.h"

namespace tandemfs {

// Call it when a write at `offset` has become visible. If that is a journal record, fails unless
// each of its deltas applies to the page that a replay would find on `disk`.
Status check_delta_bases(const SimulatedDisk& disk, const Superblock& superblock, uint64_t offset);

}  // namespace tandemfs
