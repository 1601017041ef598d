#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace tandemfs {

// One node uses the same blocks as buckets, as root pages and again as buckets, while the others
// follow stale hints to them. It is killed twice. Fails unless every name survives. Requires a
// healthy cluster with 16 MiB of free space, and leaves no file.
Status check_block_reuse(SimulatedCluster& cluster);

}  // namespace tandemfs
