#pragma once

#include "format/inode_pages.h"
#include "fsck/space_map.h"

namespace tandemfs {

// Checks the extended attributes of the inode at `inode_address`, claims their pages, and returns
// the number of those.
Task<Result<uint64_t>> check_xattrs(CheckContext& context, SpaceMap& space, uint64_t inode_address,
                                    const InodePage& inode);

}  // namespace tandemfs
