#pragma once

// Neither function accesses a mount point, which would block on a stopped node.

#include <map>

#include "cli/local/cluster_directory.h"

namespace tandemfs {

// The mount points in the mount table, by node ID, whether or not the node's process is alive.
std::multimap<uint32_t, std::filesystem::path> list_mounts(const ClusterDirectory& directory);

// Lazily unmounts the mounts of dead nodes, even while programs have files open in them.
Status detach_stale_mounts(const ClusterDirectory& directory);

}  // namespace tandemfs
