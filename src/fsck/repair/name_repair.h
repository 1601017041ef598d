#pragma once

#include "fsck/repair/directory_trees.h"

namespace tandemfs {

// Removes the entries that refer to no inode, gives each directory exactly one path from the root,
// links what has lost its name into lost+found, and sets the link counts. Returns the orphans.
Task<Result<std::vector<Orphan>>> repair_names(RepairContext& context, InodeRepairer& inodes,
                                               DirectoryTrees& trees, uint64_t orphan_capacity);

}  // namespace tandemfs
