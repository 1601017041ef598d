#pragma once

// A *review* adapts a directory's SliceSchedule to its size, while all nodes continue to change it.
//
// Invariant: no entry has a name whose hash the schedule's acceptance changes. A review first
// stores a proposal in the inode, and then scans the directory for such names. Whoever adds one
// holds the inode's lock and therefore sees the proposal, and withdraws it first. The review
// accepts the proposal only if it is still there. After a crash of the reviewer, it stays without
// any effect.

#include "fs/directory/directory.h"
#include "fs/directory/split_boundaries.h"

namespace tandemfs {

// Call it when `name` causes a split. A small share of the splits starts a review.
void sample_split_for_review(const Directory& directory, HashedName name, SplitCause cause);

// Must precede each addition of `name`.
Status withdraw_conflicting_proposal(const Directory& directory, HashedName name);

}  // namespace tandemfs
