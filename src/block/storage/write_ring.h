#pragma once

#include "block/storage/file.h"

namespace tandemfs {

// Submits `writes` concurrently, through this thread's io_uring, and waits for them. Sets
// is_written on those that complete in full, which is none if io_uring is unavailable. `flags` are
// those of pwritev2.
void write_concurrently(int fd, std::span<RangeWrite> writes, int flags);

}  // namespace tandemfs
