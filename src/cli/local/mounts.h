#pragma once

// Neither function accesses a mount point, which would block on a stopped node.

#include <set>

#include "cli/local/cluster_directory.h"

namespace tandemfs {

// The nodes whose mount point is in the mount table, whether or not their process is alive.
std::set<uint32_t> list_mounted_nodes(const ClusterDirectory& directory);

// Lazily unmounts the mounts of dead nodes, even while programs have files open in them.
Status detach_stale_mounts(const ClusterDirectory& directory);

}  // namespace tandemfs
