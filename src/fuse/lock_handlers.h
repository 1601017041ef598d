#pragma once

// GETLK, SETLK, SETLKW and FLUSH.

#include <fuse_lowlevel.h>

namespace tandemfs {

void add_lock_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
