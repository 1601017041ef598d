#pragma once

#include <memory>

#include "bench/posix.h"
#include "bench/run_state.h"

// A record file holds what is needed to verify a run later: one line of JSON with the workload,
// then the array of Delivery.
namespace tandemfs::bench {

Status write_record(const RunState& state, File& file);

// Restores the run in options.verify_path. Its workload replaces options.workload.
Result<std::unique_ptr<RunState>> read_record(BenchOptions options);

}  // namespace tandemfs::bench
