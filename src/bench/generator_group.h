#pragma once

// Generators on several machines form a group, and communicate only through files in the
// filesystem under test. Each delivers its share of the load into the same directories, and then
// verifies the deliveries of the next generator, so that no machine verifies its own.

#include "bench/report.h"

namespace tandemfs::bench {

// Runs generator options.group.index, and returns the merged report of the whole group.
// The rate and the delivery count in `options` are those of the whole group.
Result<Report> run_generator_group(BenchOptions options);

}  // namespace tandemfs::bench
