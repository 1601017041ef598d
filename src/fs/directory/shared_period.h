#pragma once

// A shared period is a time in which several nodes change a directory with its root page locked
// shared. The root keeps the time of the period's start, which is also the period's id.
//
// Each change stores its time in its bucket. A node's first change after each of its reports to the
// lock server also increments a count there. The directory's mtime is the latest of those times
// plus kMinTimeStepNs for each count. It is thus a function of journaled pages alone, which no
// split, merge or failure alters. A stat makes every node report, so the next change increases the
// count, whatever the clocks are.
//
// A stat does not read the buckets. It gets the same sum from the change summary of the root's
// lock, and scans the buckets only once after a failure has left a gap in that summary. See
// journal/directory-times.md.

#include "fs/directory/directory.h"

namespace tandemfs {

// The least difference between a directory's times before and after a change. Readers keep times as
// microseconds, or as seconds in a double, which resolves 1 us until the year 2242.
inline constexpr int64_t kMinTimeStepNs = 1'000;

// Returns the mtime and ctime that result from all changes of a period.
int64_t compute_period_time_ns(const ChangeSummary& summary);

// Starts a period at the times of `root`, which the caller holds exclusively and then stores.
void start_shared_period(const Directory& directory, DirectoryView& root);

// Ends the period of `root`, which the caller holds exclusively and then stores. `summary` has all
// of the period's changes.
void end_shared_period(Transaction& transaction, DirectoryFields& root,
                       const ChangeSummary& summary);

// Adds a change of `bucket`, which the caller then stores, to the period `period_id`.
void record_shared_change(const Directory& directory, int64_t period_id, DirectoryView& bucket);

// Returns the changes of the period of `root`, without a gap.
Result<CollectedChanges> collect_shared_changes(const Directory& directory,
                                                const DirectoryView& root);

// Returns the mtime and ctime of the directory, whose `root` is shared. Ends the period if it is
// idle.
Result<int64_t> read_shared_time(const Directory& directory, DirectoryView root);

}  // namespace tandemfs
