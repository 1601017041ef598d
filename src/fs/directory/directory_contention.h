#pragma once

// The splits for contention. See directory_structure.h and journal/hot-directories.md.

#include "fs/directory/directory.h"

namespace tandemfs {

// Counts the contention for `bucket`, of `name`, which the caller is changing. Returns true if the
// bucket will be split several ways after the commit. The waits of an overwrite are for one name,
// and so no evidence for other buckets.
bool schedule_contention_split(const Directory& directory, DirectoryView& bucket, HashedName name,
                               EntryChangeKind kind, bool is_overwrite);

// Splits the wide buckets directly below `root`, which the caller holds exclusively, after the
// commit and before its lock leaves, if `writer_count` nodes are too many for them.
void schedule_root_split(const Directory& directory, const DirectoryView& root,
                         uint32_t writer_count);

// For a full root without children. Behind a long queue, passes the transaction's guard of it to a
// split, which would otherwise wait for a turn of each node. The transaction must then restart.
void split_full_root_before_its_queue(const Directory& directory);

}  // namespace tandemfs
