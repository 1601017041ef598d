#pragma once

#include "membership/election.h"

namespace tandemfs {

// Returns a value for Predecessor::lease_horizon that is earlier than the election's if the block
// server has restarted, and all lock servers have outlived that. `local_write_age` is this server's
// Heartbeat::record_write_age_ns.
Instant compute_reported_lease_horizon(ServerContext& context, const Predecessor& predecessor,
                                       Duration local_write_age);

}  // namespace tandemfs
