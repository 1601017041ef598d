#pragma once

#include "block/block_device.h"

namespace tandemfs {

// Removes all nodes from the view record of a new incarnation. They are members of the original,
// which may be running, so no coordinator of this image may power them off. The lock servers of a
// volume that is restored in place know its nodes from their final heartbeats.
//
// Requires record_stale_leases, which keeps the wait for earlier leases, and the new incarnation:
// an image that can continue its previous one must keep its members.
Task<Status> remove_recorded_nodes(BlockDevice& device, uint64_t volume_id);

}  // namespace tandemfs
