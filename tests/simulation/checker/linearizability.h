#pragma once

#include "base/result.h"
#include "simulation/checker/fault_log.h"

namespace tandemfs {

// Searches for one order of the operations of `history`, consistent with real time, in which
// SearchModel accepts every result. The error describes the furthest point that any order reaches.
// A search that exceeds its state limit is an error too.
Status check_linearizability(const History& history, const FaultLog& faults);

}  // namespace tandemfs
