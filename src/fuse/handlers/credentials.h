#pragma once

// The kernel checks permissions with the caller's true credentials. The filesystem checks them
// again under its locks, because another node may have changed them since. A request names only the
// user and the group, so the rest comes from procfs, when it decides a check.

#include <fuse_lowlevel.h>

#include <array>

#include "fs/types.h"

namespace tandemfs {

// For a request that uses only inodes that the kernel has checked. The result does not refer to
// `request`.
Credentials get_credentials(fuse_req_t request);
// For a request that may find other inodes than `checked_inodes`.
Credentials get_credentials(fuse_req_t request, std::array<InodeId, 4> checked_inodes);

}  // namespace tandemfs
