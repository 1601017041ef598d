#pragma once

// FALLOCATE and LSEEK.

#include <fuse_lowlevel.h>

namespace tandemfs {

void add_space_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
