#pragma once

// UNLINK, RMDIR and RENAME, which take a name from its dentry.

#include <fuse_lowlevel.h>

namespace tandemfs {

void add_removal_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
