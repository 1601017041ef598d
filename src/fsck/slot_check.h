#pragma once

#include "fsck/space_map.h"

namespace tandemfs {

// Claims the units of every reservation and free queue, moves their size from the report's
// used_bytes to reserved_bytes, and returns the entries of all orphan tables.
Task<Result<std::vector<Orphan>>> check_slots(CheckContext& context, SpaceMap& space);

}  // namespace tandemfs
