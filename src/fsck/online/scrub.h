#pragma once

// Verifies the checksum of every page and block in use. It first visits the inodes in the order of
// their addresses, which no rename can change, and then the directories, which also gives the
// paths.

#include <map>
#include <set>
#include <string>

#include "fsck/online/live_volume.h"

namespace tandemfs {

// A copy from any moment lets another run continue.
struct ScrubState {
  uint64_t next_address = 0;  // The chunks and inodes below it are done.
  // By inode address, for the inodes in progress: the blocks below it are done.
  std::map<uint64_t, uint64_t> next_blocks;
  // By inode address: the first damaged block.
  std::map<uint64_t, uint64_t> damaged_blocks;
  // Allocated sectors that held no inode. Those that a node had only reserved have no name.
  std::set<uint64_t> invalid_inode_addresses;
  std::set<std::string> damaged_structures;  // Descriptions of pages that belong to no file.
  uint64_t inode_count = 0;
  uint64_t unverified_file_count = 0;  // See DataReport.
};

// Returns descriptions by path from the root of the volume. Further damage is in `state`.
using DamagedPaths = std::set<std::pair<std::string, std::string>>;
Task<Result<DamagedPaths>> scrub_volume(LiveVolume& volume, ScrubState& state);

}  // namespace tandemfs
