#pragma once

#include <functional>

#include "block/block_device.h"
#include "format/superblock_copy.h"

namespace tandemfs {

// Reads and validates the superblock.
Task<Result<Superblock>> read_superblock(BlockDevice& device);

// Returns the first intact copy, or one with chunk_count 0 if there is none.
Task<Result<SuperblockCopy>> read_superblock_copy(BlockDevice& device, Superblock superblock);

// Durably applies `edit` to the current superblock, which others may change concurrently, and
// returns the result. It may call `edit` several times, and writes nothing if that fails.
Task<Result<Superblock>> update_superblock(BlockDevice& device,
                                           std::function<Status(Superblock&)> edit);

}  // namespace tandemfs
