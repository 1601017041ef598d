#pragma once

#include "fsck/repair/directory_trees.h"

namespace tandemfs {

struct NameRepairResult {
  std::vector<Orphan> orphans;
  // The inodes that belong in lost+found, if the volume has no space for their names.
  std::vector<uint64_t> unnamed_addresses;
};

// Removes the entries that refer to no inode, gives each directory exactly one path from the root,
// links what has lost its name into lost+found, and sets the link counts.
Task<Result<NameRepairResult>> repair_names(RepairContext& context, InodeRepairer& inodes,
                                            DirectoryTrees& trees);

}  // namespace tandemfs
