#pragma once

// A cluster of separate processes on one machine, connected over loopback.

#include "cli/settings.h"

namespace tandemfs {

// A count or size of 0 keeps the previous value, or selects the default for a new cluster.
struct ClusterUpOptions {
  std::string directory;
  SettingSources sources;
  uint32_t lock_server_count = 0;
  uint64_t size_bytes = 0;
  uint64_t journal_bytes = 0;
};

// Starts every process that is not running, and returns when all nodes are mounted. On failure,
// stops the processes that it started.
Status start_local_cluster(const ClusterUpOptions& options);

// Returns within a bounded time, whatever state the processes are in.
Status stop_local_cluster(const std::string& directory);

}  // namespace tandemfs
