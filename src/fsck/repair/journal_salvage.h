#pragma once

#include "fsck/repair/repair_context.h"

namespace tandemfs {

// Like the replay of all journals, but skips corrupt records and finds the records of a journal
// whose header is corrupt. The result is durable and may be inconsistent. Can be repeated.
Task<Status> salvage_journals(BlockDevice& device, const RepairContext& context);

}  // namespace tandemfs
