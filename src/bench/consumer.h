#pragma once

#include "bench/run_state.h"

namespace tandemfs::bench {

// Lists mailboxes that have received mail, and reads, verifies and unlinks their messages.
// Returns when the producers have finished and every delivery has been examined.
void run_consumer(RunState& state, size_t mount_index);

// Reads and verifies the names of the race layout until the producers have finished.
void run_reader(RunState& state, size_t mount_index);

}  // namespace tandemfs::bench
