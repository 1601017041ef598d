#pragma once

// Online growth of a volume. Nodes reject pages that point beyond the volume as corrupt, so none
// may allocate from new chunks while another still takes them for invalid.
//
// A node has two chunk counts. The *addressable* one, in NodeContext::superblock, is what the
// device could hold, and bounds the addresses that it accepts. The *allocatable* one is the
// superblock's. It reads both when a session starts and once a second, and reports them in its
// heartbeats.
//
// The steps of grow_volume, each of which is durable before the next:
//   1. Extend the device.
//   2. Write the region pages that lie beyond the volume.
//   3. Wait until every member can address the new chunks. A later member reads the device's size
//      after its admission, and so after step 1.
//   4. Replace the superblock, by compare-and-write of one sector.
//
// A crash before step 4 leaves the old volume, and one after it the new. No step changes a page
// that a lock covers: the last region page stays short, and its missing chunks are free.

#include "fs/transaction/context.h"

namespace tandemfs {

// Grows the volume to fill `device_bytes`, and returns its superblock once every member allocates
// from the new chunks. Needs the block server, and a lock server if there are members. May be
// repeated after any failure. Fails with EINVAL if the volume would shrink, and with EFBIG beyond
// the capacity of its region table.
Task<Result<Superblock>> grow_volume(Network& network, const ClusterConfig& config,
                                     uint64_t device_bytes);

// Updates the node's chunk counts, and the format version of an older volume. Call it before a
// session reads any page.
Task<Status> refresh_geometry(TransactionContext& session);

// Calls refresh_geometry periodically, until the task is cancelled.
Task<> follow_geometry(TransactionContext& session);

}  // namespace tandemfs
