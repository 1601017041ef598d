#pragma once

#include "simulation/scenario.h"

namespace tandemfs {

// Runs the scenario's workloads through its faults, heals the cluster, and checks progress, every
// history, the return of all space and the volume's consistency. Returns the trace hash.
Result<uint64_t> run_simulation(const Scenario& scenario, bool is_verbose = false);

}  // namespace tandemfs
