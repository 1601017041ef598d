#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace tandemfs {

// Writes a file on `writer`, damages one of its blocks on the disk, reads it on `reader` and
// removes it. Fails unless exactly that block gives EIO. Requires a healthy cluster.
Status check_damaged_read(SimulatedCluster& cluster, uint32_t writer, uint32_t reader);

}  // namespace tandemfs
