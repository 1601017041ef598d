#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

// Returns SlotAllocatorChanges::orphan_link for the transaction's added orphan: nullopt unless the
// orphan table has no entry for it and cannot grow, or it would only wait there.
std::optional<uint64_t> find_orphan_link(Transaction& transaction);

}  // namespace tandemfs
