#pragma once

#include "block/block_device.h"
#include "format/chunk_map.h"
#include "format/superblock.h"

namespace tandemfs {

// Reads the chunk's blocks that have been converted to inodes or pages, and returns the addresses
// of their units that hold no valid page.
Task<Result<std::vector<uint64_t>>> find_invalid_converted_units(BlockDevice& device,
                                                                 const Superblock& superblock,
                                                                 const ChunkMap& map);

}  // namespace tandemfs
