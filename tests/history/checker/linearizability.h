#pragma once

#include <optional>
#include <span>

#include "history/checker/model.h"

namespace tandemfs::history {

// Searches for a serial order of one partition's steps that respects real time and the model.
// `steps` is in order of start time. Returns the violation at the first response that no order
// explains. A search that exceeds its bounds also returns a violation, under another rule.
std::optional<Violation> check_linearizability(const History& history, std::span<const Step> steps);

}  // namespace tandemfs::history
