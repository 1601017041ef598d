#pragma once

#include <span>
#include <vector>

#include "history/checker/model.h"

namespace tandemfs::history {

// Searches for a serial order of one partition's steps that respects real time and the model.
// `steps` is in order of start time. Returns a violation for each response that no order
// explains, up to the first mutation among them. A search that exceeds its bounds also returns a
// violation, under another rule.
std::vector<Violation> check_linearizability(const History& history, std::span<const Step> steps);

}  // namespace tandemfs::history
