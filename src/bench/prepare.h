#pragma once

#include <vector>

#include "bench/run_state.h"

namespace tandemfs::bench {

// Creates the mailboxes and the prefilled entries that earlier runs in the directory have not.
// Fails if one of the mounts does not show the directory.
Status prepare_directory(RunState& state, const std::vector<size_t>& mount_indexes);

// Unlinks this run's delivered messages. Mailboxes and prefilled entries stay.
Status remove_deliveries(RunState& state, const std::vector<size_t>& mount_indexes);

}  // namespace tandemfs::bench
