#pragma once

// A shared period is a time in which several nodes change a directory with its root page locked
// shared. The root keeps the time of the period's start, which is also the period's id.
//
// Each change stores its time and increments a count in its bucket. The directory's mtime is the
// latest of those times plus 1 ns for each change. It is thus a function of journaled pages alone,
// which every change increases whatever the clocks, and which no split, merge or failure alters.
//
// A stat does not read the buckets. It gets the same sum from the change summary of the root's
// lock, and scans the buckets only once after a failure has left a gap in that summary. See
// journal/directory-times.md.

#include "fs/directory.h"

namespace tandemfs {

// Starts a period at the times of `root`, which the caller holds exclusively and then stores.
void start_shared_period(const Directory& directory, DirectoryNode& root);

// Ends the period of `root`, which the caller holds exclusively and then stores. `summary` has all
// of the period's changes.
void end_shared_period(Transaction& transaction, DirectoryNode& root, const ChangeSummary& summary);

// Adds a change of `bucket`, which the caller then stores, to the period `period_id`.
void record_shared_change(const Directory& directory, int64_t period_id, DirectoryNode& bucket);

// Returns the changes of the period of `root`, without a gap.
Task<Result<CollectedChanges>> collect_shared_changes(const Directory& directory,
                                                      const DirectoryNode& root);

// Returns the mtime and ctime of the directory, whose `root` is shared. Ends the period if it is
// idle.
Task<Result<int64_t>> read_shared_time(const Directory& directory, DirectoryNode root);

}  // namespace tandemfs
