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

// Returns last_hash - first_hash of a child of `parent`.
uint64_t get_child_width(const DirectoryNode& parent, std::span<const DirectoryChild> children,
                         size_t index);

// What the indexes show of a bucket.
struct IndexPath {
  std::vector<DirectoryNode> indexes;  // From the root. Empty if the root is the bucket.
  DirectoryChild child;                // Of the last index.
  size_t child_index = 0;
  uint64_t bucket_width = kMaxNameHash;  // last_hash - first_hash
};

// Leaves the indexes above the bucket of `hash` locked, and does not wait in the bucket's queue.
Result<IndexPath> read_index_path(const Directory& directory, uint64_t hash);

// Splits the bucket of `hash`, if its last_hash - first_hash is still `bucket_width` and it has no
// room for a name of `name_bytes`.
Task<Status> split_full_bucket(DirectoryContext& session, InodeId id, uint64_t hash,
                               uint64_t bucket_width, size_t name_bytes);

}  // namespace tandemfs
