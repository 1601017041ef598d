#pragma once

// The filesystem under a sparse image can fill up. A committed update that cannot be written would
// stall every node, so a node allocates the space of each block there before it first uses it.

#include "fs/allocation/context.h"
#include "fs/buffer/block_io.h"
#include "fs/transaction/transaction.h"
#include "journal/batch_io.h"

namespace tandemfs {

// These fail only with ENOSPC. Any other error is left to the later write.

// It also allocates small gaps between `ranges`.
Task<Status> allocate_backing_for_pages(AllocationContext& session, std::vector<DiskRange> ranges);
// Allocates before `transaction` commits. Ignores the address 0. `are_reserved` states that all
// blocks come from this node's reservation.
void require_backing_for_data(Transaction& transaction, std::span<const uint64_t> addresses,
                              bool are_reserved);

}  // namespace tandemfs
