#pragma once

#include "fsck/repair/space_rebuilder.h"

namespace tandemfs {

// As SpaceRebuilder::store. If the volume has no space for the overflow pages that `orphans` need,
// it links those that exceed the slots' tables.
Task<Status> store_space_and_orphans(RepairContext& context, SpaceRebuilder& space,
                                     std::span<const Orphan> orphans);

}  // namespace tandemfs
