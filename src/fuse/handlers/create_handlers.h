#pragma once

// CREATE, MKNOD, MKDIR, SYMLINK and LINK, which add a name.

#include <fuse_lowlevel.h>

namespace tandemfs {

void add_create_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
