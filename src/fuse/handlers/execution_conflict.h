#pragma once

// A file cannot be executed and written at the same time. The kernel enforces that for each of its
// inodes. These functions enforce it between the nodes that one file has on a mount.

#include "fuse/handlers/context.h"

namespace tandemfs {

// Fails with ETXTBSY if an access of `node` with `open_flags` conflicts with one of another node.
// The result is valid until the caller's next suspension.
Task<Status> check_execution_conflict(MountContext& context, NodeId node, int open_flags);

// The access lasts until `handle` is erased from KernelNode::access_masks.
void record_access(const KernelNode& node, int open_flags, uint64_t handle);

}  // namespace tandemfs
