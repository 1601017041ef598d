#pragma once

#include "block/storage/file.h"

namespace tandemfs {

// Submits `writes` concurrently to `fd`, which has O_DIRECT, and waits for them. Sets is_written on
// those that complete in full, which is none if the kernel refuses asynchronous I/O.
//
// Invariant: only the calling thread hands a write to the kernel, so the write lease can hold it
// back. Linux AIO has that property. io_uring passes a write that would block to a worker thread,
// which is paused together with this process and may then write after a takeover.
void write_concurrently(int fd, std::span<RangeWrite> writes);

}  // namespace tandemfs
