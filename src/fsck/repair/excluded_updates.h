#pragma once

// Replay omits the pages that a chunk header declares obsolete. If the header is damaged they may
// be the only copy of a live page, and if it is not, their block may hold another file's data.
//
// Versions rise along every path from a free to a reuse. A block therefore belongs to whichever is
// newest of the pages in it and the pages that map it as file data.

#include "fsck/repair/repair_context.h"
#include "journal/replay_plan.h"

namespace tandemfs {

// Selects those of `updates` that no newer use of their block contradicts. `device` has received
// all other updates, and `images` holds the pages among `updates`. Unless there is no live page
// among them, it reads all inodes and pages of the volume.
Task<Result<ReplayPlan::Selection>> select_current_updates(BlockDevice& device,
                                                           const RepairContext& context,
                                                           std::vector<ExcludedUpdate> updates,
                                                           std::span<const DiskWrite> images);

}  // namespace tandemfs
