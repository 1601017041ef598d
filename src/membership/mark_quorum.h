#pragma once

// The lock servers' high-water marks expose a volume that has been replaced by an older copy.
//
// The voters are the lock servers that have saved a mark of this volume and are not retired. Their
// set is in the view, and so rolls back with the image. That is safe, because the set grows only
// while a majority of it is saving marks, and those marks expose an image with the earlier set.
//
// Invariants:
// 1. The view record is first written in a boot of the block server after a majority of the voters,
//    and every other lock server that has reported, have found their marks in the volume. A refused
//    image therefore never advances, and marks of one incarnation are ordered like its history.
// 2. No node is admitted in a boot before a majority of the voters have saved a mark of that boot.
//    The next boot's majority includes one of them.
// 3. A voter that has lost a mark which the view lists as saved counts for 1 only if all voters
//    have reported. It counts for 2 once it has saved a new mark.
// 4. Unless all voters have reported, 1 also needs a witness: a server whose mark is as recent as
//    the record. A minority can have run alone, and the others cannot know for how long. A record
//    from before its boot's first admission or from a coordinator's resignation needs none.
//
// No majority is needed during the rest of a boot, in which the volume cannot be replaced.

#include "membership/server_context.h"

namespace tandemfs {

// Describes a reported mark that `record` lacks, if there is one.
std::optional<MarkProblem> find_lost_mark(const ServerContext& context, const ViewRecord& record);

// Whether every voter of `record` has reported its mark for this boot.
bool have_all_voters_reported(const ServerContext& context, const ViewRecord& record);
// Returns nullopt if enough voters have reported for invariant 1. `record` is of an earlier boot.
std::optional<MarkProblem> find_missing_reports(const ServerContext& context,
                                                const ViewRecord& record);

// Brings the voters and the marked servers of the coordinator's `view` up to date.
void update_voters(const ServerContext& context, View& view);
// Returns nullopt if invariant 2 permits admissions.
std::optional<MarkProblem> find_missing_saves(const View& view);

// The highest write_count of the view record in this boot that any reported mark has.
uint64_t get_max_marked_write_count(const ServerContext& context);

}  // namespace tandemfs
