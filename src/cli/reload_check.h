#pragma once

// The part of a reload's trial that uses the network.

#include "fs/mount_options.h"
#include "membership/view.h"
#include "net/cluster_key.h"

namespace tandemfs {

struct ClusterAccess {
  ClusterConfig config;
  ClusterKey key;
};

// Fails unless `next` leads to the incarnation of the volume that the node serves through
// `previous`, and of which it has seen `view`. A node process cannot tell a wrong address or key
// from an outage, so changed ones must work now. Unchanged ones need no server, which may be
// restarting or have another protocol version.
Status check_reloaded_cluster(const ClusterAccess& previous, const ClusterAccess& next,
                              const DurableView& view);

}  // namespace tandemfs
