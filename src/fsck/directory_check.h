#pragma once

#include "fsck/inode_table.h"

namespace tandemfs {

bool is_valid_name(std::string_view name);

// Checks the tree of every directory, claims its pages, counts each name in `inodes`, and checks
// that every linked directory is reachable from the root.
Task<Status> check_directories(CheckContext& context, SpaceMap& space, InodeTable& inodes);

}  // namespace tandemfs
