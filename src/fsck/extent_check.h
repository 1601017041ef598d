#pragma once

#include "format/inode_pages.h"
#include "fsck/space_map.h"

namespace tandemfs {

// Checks the extent tree, xattrs and block_count of the inode at `address`, and claims its blocks.
Task<Status> check_extent_tree(CheckContext& context, SpaceMap& space, uint64_t address,
                               const InodePage& inode);

}  // namespace tandemfs
