#pragma once

#include <vector>

#include "bench/run_state.h"

namespace tandemfs::bench {

// Returns the mounts that show the run's directory now. Any other mount is reported as an error,
// unless mount failures are tolerated.
std::vector<size_t> find_live_mounts(RunState& state);

// Checks the final state of every delivery and reports each mismatch to `state`.
// `was_mount_lost` is indexed like Delivery::mount_index. The unlinks of a lost mount need not have
// been durable. Fails with ENOTCONN if no mount is live.
Status verify_deliveries(RunState& state, const std::vector<bool>& was_mount_lost);

}  // namespace tandemfs::bench
