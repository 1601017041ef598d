#pragma once

// Splits and merges of directory pages. Each step is a transaction of its own that changes no
// name, so the operations that change names never allocate or free a page.

#include "fs/directory/directory.h"

namespace tandemfs {

using RestructuringStep = std::function<Task<Result<bool>>(const Directory&)>;

// Runs transactions on the directory until `step` returns true, or the directory has been removed.
// Each first claims `page_count` pages, because a wait for them would release its locks.
Task<Status> restructure_directory(Session& session, InodeId id, RestructuringStep step,
                                   uint64_t page_count = 0);

// Splits pages until the bucket of `hash` has room for a name of `name_bytes`.
Task<Status> split_full_bucket(Session& session, InodeId id, uint64_t hash, size_t name_bytes);

// Counts the contention for `bucket`, of `hash`, which the caller is changing. Returns true if the
// bucket will be split several ways after the commit. The waits of an overwrite are for one name,
// and so no evidence for other buckets.
bool schedule_contention_split(const Directory& directory, DirectoryNode& bucket, uint64_t hash,
                               Directory::ChangeKind kind, bool is_overwrite);

// Splits the wide buckets directly below `root`, which the caller holds exclusively, after the
// commit and before its lock leaves, if `writer_count` nodes are too many for them.
void schedule_root_split(const Directory& directory, const DirectoryNode& root,
                         uint32_t writer_count);

// Gives the range of the bucket of `hash`, if that is empty, to a neighbor, in the background.
// Continues with that neighbor. Spares a bucket that has changed after `max_change_time_ns`.
void schedule_bucket_merge(Session& session, InodeId id, uint64_t hash,
                           int64_t max_change_time_ns = INT64_MAX);

// Returns the latest change time of an empty bucket that a listing by this node should merge, or
// nullopt if it should merge none.
std::optional<int64_t> get_mergeable_change_time_ns(const Session& session,
                                                    const DirectoryNode& root);

// Fails with ENOTEMPTY unless the directory, whose inode is locked exclusively, has no entry. On
// success it consists of its root page alone.
Task<Status> require_empty_directory(const Directory& directory);

}  // namespace tandemfs
