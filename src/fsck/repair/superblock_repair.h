#pragma once

#include "format/superblock_copy.h"
#include "fsck/repair/repair.h"

namespace tandemfs {

enum class SuperblockState : uint8_t {
  kValid,
  kRepairPending,
  kRestored,  // From a copy. Sector 0 is still corrupt or outdated.
};

struct LoadedSuperblock {
  Superblock superblock;  // Without kFeatureRepairPending.
  SuperblockState state = SuperblockState::kValid;
};

// Writes nothing. Fails for a foreign or newer volume, and for a corrupt superblock with no copy.
Task<Result<LoadedSuperblock>> load_superblock(BlockDevice& device, const RepairOptions& options);

// Durably writes the copies that are absent or corrupt, or that precede the log area.
Task<Status> refresh_superblock_copies(BlockDevice& device, const Superblock& superblock,
                                       const GrowthHistory& history);

}  // namespace tandemfs
