#pragma once

#include "cli/local/cluster.h"
#include "cli/local/cluster_directory.h"

namespace tandemfs {

// Creates the key and the image if they are absent, and returns the saved settings with `options`
// applied. While a process runs, only the node count may change, upwards.
Result<Settings> prepare_cluster(const ClusterDirectory& directory,
                                 const ClusterUpOptions& options);

// Keeps the addresses if all can be listened on, and otherwise replaces all with free loopback
// ports: the directory may be a copy, and the original's processes would connect to any address
// that it kept.
Status assign_free_ports(ClusterConfig& config);

Status save_cluster_settings(const ClusterDirectory& directory, Settings settings);

}  // namespace tandemfs
