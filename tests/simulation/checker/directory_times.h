#pragma once

#include "base/result.h"
#include "simulation/checker/fault_log.h"

namespace tandemfs {

// Checks the modification times that stat returned for each directory:
//
// - two stats with a change of the directory between them return different times;
// - a later stat returns no earlier time, whatever the nodes' clocks are;
// - two stats return equal times if no change overlaps them or lies between them, whatever fails.
//   Their ctime and size are equal too, unless the directory can be renamed.
Status check_directory_times(const History& history, const FaultLog& faults);

}  // namespace tandemfs
