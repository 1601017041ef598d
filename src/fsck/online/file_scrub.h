#pragma once

#include <string>

#include "format/inode_pages.h"
#include "fsck/online/live_volume.h"

namespace tandemfs {

struct FileScrubResult {
  std::string damage;  // Describes the first damage. Empty if the file is intact or gone.
  bool has_unverified_blocks = false;
};

// Verifies the extended attributes, the extent tree and the data of `inode`, which may have been
// read without a lock. It starts at `next_block`, and advances that up to the first damage.
Task<Result<FileScrubResult>> scrub_file(LiveVolume& volume, uint64_t address, InodePage inode,
                                         uint64_t& next_block);

}  // namespace tandemfs
