#pragma once

#include "fsck/repair/repair_context.h"

namespace tandemfs {

// Like the replay of all journals, but skips corrupt records, finds the records of a journal whose
// header is corrupt, and does not trust chunk headers. The result is durable and may be
// inconsistent. Can be repeated.
Task<Status> salvage_journals(BlockDevice& device, const RepairContext& context);

}  // namespace tandemfs
