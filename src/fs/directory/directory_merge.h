#pragma once

// The merges of empty buckets. See directory_structure.h.

#include "fs/directory/directory.h"

namespace tandemfs {

// Gives the range of the bucket of `hash`, if that is empty, to a neighbor, in the background.
// Continues with that neighbor. Spares a bucket that has changed after `max_change_time_ns`.
void schedule_bucket_merge(DirectoryContext& session, InodeId id, uint64_t hash,
                           int64_t max_change_time_ns = INT64_MAX);

// Fails with ENOTEMPTY unless the directory, whose inode is locked exclusively, has no entry. On
// success it consists of its root page alone.
Status require_empty_directory(const Directory& directory);

}  // namespace tandemfs
