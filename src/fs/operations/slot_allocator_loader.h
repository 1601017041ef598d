#pragma once

#include "fs/operations/context.h"

namespace tandemfs {

// Reads the slot allocator of `slot`. The caller holds the slot allocator's lock exclusively, and
// keeps it for the lifetime of the SlotAllocator.
//
// A slot allocator lists only units and inodes that are to be freed or used later. In the node's
// own, a corrupt reservation, free queue or orphan table therefore counts as empty, and its space
// is lost until a repair. That of another slot fails.
Task<Result<std::unique_ptr<SlotAllocator>>> load_slot_allocator(OperationContext& session,
                                                                 uint32_t slot);

// Follows the links from `address`, up to an orphan that `table` has loaded. The inodes must have
// been written home since they were linked.
Task<Result<std::vector<LinkedOrphan>>> read_linked_orphans(OperationContext& session,
                                                            const OrphanTable& table,
                                                            uint64_t address, size_t max_count);

}  // namespace tandemfs
