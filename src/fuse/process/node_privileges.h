#pragma once

// A FUSE request omits much of what a right answer depends on, such as the caller's system call,
// its groups and the kernel locks that it holds. The node reads those from procfs, reaches its own
// inodes by file handle, and kills processes that have lost a file lock.

#include "base/result.h"

namespace tandemfs {

// Fails, and names the remedy, unless this process has the privileges for all of that.
Status check_node_privileges();

}  // namespace tandemfs
