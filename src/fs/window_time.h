#pragma once

// The time that stat reports for a directory whose write window is open. Writers leave no time in
// a window, so each stat must exceed all stats that returned before it began, on any node and with
// any clock. The last reported time is therefore the value block of a lock that only stats take.
//
// The value is either the latest or absent, as before the first stat and after a failure. Every
// time that the root page does not store is below the window's limit, so the limit replaces an
// absent value. See journal/directory-times.md.

#include "fs/directory.h"

namespace tandemfs {

// Later than every time reported within the window of `root`.
int64_t get_window_time_limit_ns(const DirectoryNode& root);

// Returns the time for a stat of `root`, whose lock the caller holds. If that time is the limit,
// the caller must store it durably as the root's change_time_ns before it reports it.
Task<int64_t> advance_window_time(LockClient& locks, const DirectoryNode& root);

}  // namespace tandemfs
