#pragma once

#include "journal/journal_area.h"
#include "membership/view.h"

namespace tandemfs {

// Returns nullopt if the view record is corrupt.
Task<Result<std::optional<View>>> read_stored_view(BlockDevice& device,
                                                   const Superblock& superblock);

// Whether the ring starts with a record of a later journal than that of `header`, which is then an
// earlier version: the storage has lost the writes that followed it.
Task<Result<bool>> is_header_stale(const std::optional<View>& view, const JournalArea& area,
                                   const JournalHeader& header);

}  // namespace tandemfs
