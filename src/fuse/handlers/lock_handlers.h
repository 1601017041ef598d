#pragma once

// GETLK, SETLK, SETLKW and FLUSH.

#include <fuse_lowlevel.h>

#include "fs/coherence/lost_file_locks.h"

namespace tandemfs {

Writer get_writer(fuse_req_t request, const fuse_file_info& file);

void add_lock_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
