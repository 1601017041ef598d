#pragma once

#include "cli/local/cluster_directory.h"

namespace tandemfs {

// Stops nodes, then lock servers, then the block server: each by SIGTERM, and by SIGKILL after a
// timeout. Detaches the mounts and removes the pid files that they leave.
Status stop_processes(const ClusterDirectory& directory, const std::vector<ProcessId>& processes);

}  // namespace tandemfs
