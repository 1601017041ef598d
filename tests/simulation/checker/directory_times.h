#pragma once

#include "base/result.h"
#include "simulation/checker/fault_log.h"

namespace tandemfs {

// Checks the modification times that stat returned for each directory:
//
// - two stats with a change of the directory between them return different times;
// - a later stat returns no earlier time, whatever the nodes' clocks are;
// - two stats of a directory that has been quiet for kDirectoryTimeSettleDelay return equal times.
//
// A stat that may have seen a change that its node then lost is not compared with later ones.
Status check_directory_times(const History& history, const FaultLog& faults);

inline constexpr Duration kDirectoryTimeSettleDelay = std::chrono::milliseconds(1100);

}  // namespace tandemfs
