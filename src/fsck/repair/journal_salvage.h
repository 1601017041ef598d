#pragma once

#include "fsck/repair/repair_context.h"

namespace tandemfs {

// Like the replay of all journals, but includes the quarantine, skips corrupt records, finds the
// records of a journal whose header is corrupt, and does not trust chunk headers. The result is
// durable and may be inconsistent. Can be repeated. Returns the directory pages that it cannot
// rebuild, by ascending address, and leaves them invalid.
Task<Result<std::vector<QuarantinedPage>>> salvage_journals(BlockDevice& device,
                                                            const RepairContext& context);

}  // namespace tandemfs
