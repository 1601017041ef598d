#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Estimates the bytes of a directory's entries from random paths through its tree. The estimate is
// unbiased for a tree of any shape.
Task<Result<uint64_t>> estimate_entry_bytes(DirectoryContext& session, InodeId id);

}  // namespace tandemfs
