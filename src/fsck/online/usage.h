#pragma once

#include <map>
#include <string>

#include "fsck/online/live_volume.h"

namespace tandemfs {

// An inode with several names counts once.
struct Usage {
  uint64_t bytes = 0;            // The sizes of all but directories.
  uint64_t allocated_bytes = 0;  // Their blocks, as stat reports them.
  uint64_t file_count = 0;       // All but directories.
  uint64_t directory_count = 0;
};

struct UsageReport {
  Usage total;
  // Of the top's subdirectories. "." has the top and its other entries.
  std::map<std::string, Usage> by_subdirectory;
  std::map<uint32_t, Usage> by_owner;
  // Paths with a description. Their content is missing from the sums.
  std::multimap<std::string, std::string> damaged_paths;
};

Task<Result<UsageReport>> compute_usage(LiveVolume& volume, InodeId top);

}  // namespace tandemfs
