#pragma once

#include "block/block_device.h"
#include "format/data_checksum.h"
#include "format/superblock.h"

namespace tandemfs {

// Returns null unless a use of the file gives EIO whatever its blocks hold.
const char* describe_lost_data(const InodeFields& inode);

// Adds the written blocks among `extents` to `check`, up to the end of `inode`. It skips extents
// outside the chunks.
Task<> verify_extents(BlockDevice& device, const Superblock& superblock, const InodeFields& inode,
                      std::span<const Extent> extents, DataCheck& check);

}  // namespace tandemfs
