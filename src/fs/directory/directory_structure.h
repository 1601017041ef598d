#pragma once

// Splits and merges of directory pages. Each step is a transaction of its own that changes no
// name, so the operations that change names never allocate or free a page.

#include "fs/directory/directory.h"

namespace tandemfs {

using RestructuringStep = std::function<Result<bool>(const Directory&)>;

// Runs transactions on the directory until `step` returns true, or the directory has been removed.
// Each first claims `page_count` pages, because a wait for them would release its locks.
Task<Status> restructure_directory(DirectoryContext& session, InodeId id, RestructuringStep step,
                                   uint64_t page_count = 0);

// Splits pages until the bucket of `hash` has room for a name of `name_bytes`.
Task<Status> split_full_bucket(DirectoryContext& session, InodeId id, uint64_t hash,
                               size_t name_bytes);

}  // namespace tandemfs
