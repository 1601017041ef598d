#pragma once

// The kernel checks permissions with the caller's true credentials. The filesystem checks them
// again under its locks, because another node may have changed them since. A request names only the
// user and the group, so the rest comes from procfs, when it decides a check.

#include <fcntl.h>

#include <array>

#include "fs/types.h"
#include "fuse/handlers/request.h"

namespace tandemfs {

// The open flags with which a write is never buffered. O_SYNC includes O_DSYNC.
inline constexpr uint32_t kSynchronousWriteFlags = O_DSYNC | O_DIRECT;

// For a request that uses only inodes that the kernel has checked. `request` must outlive each
// change that is made with the result.
Credentials get_credentials(const Request& request);
// For a request that may find other inodes than `checked_inodes`.
Credentials get_credentials(const Request& request, std::array<InodeId, 4> checked_inodes);

}  // namespace tandemfs
