#pragma once

#include "base/result.h"
#include "bench/options.h"
#include "bench/report.h"

namespace tandemfs::bench {

// Prepares the directory, runs the load and verifies it; with options.verify_path, only verifies.
// Failed deliveries and mismatches are in the report. An error means that the run could not be
// completed. Forks, so the process must have no other thread.
Result<Report> run_benchmark(BenchOptions options);

}  // namespace tandemfs::bench
