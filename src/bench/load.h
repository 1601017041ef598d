#pragma once

#include <vector>

#include "bench/report.h"
#include "bench/run_state.h"

namespace tandemfs::bench {

// Runs the producers, consumers and readers on all mounts and measures the deliveries.
// SIGINT or SIGTERM ends the load early.
Result<LoadReport> run_load(RunState& state, const std::vector<size_t>& mount_indexes);

// Requires report.max_ms, which bounds the percentiles.
void set_percentiles(const Latencies& latencies, LoadReport& report);

// Of all mounts of `state`.
Latencies sum_latencies(RunState& state);

}  // namespace tandemfs::bench
