#pragma once

#include "fs/operations/context.h"

namespace tandemfs {

// Reads the ledger of `slot`. The caller holds the ledger's lock exclusively, and keeps it for the
// lifetime of the Ledger.
//
// A ledger lists only units and inodes that are to be freed or used later. In the node's own, a
// corrupt reservation, free queue or orphan table therefore counts as empty, and its space is lost
// until a repair. That of another slot fails.
Task<Result<std::unique_ptr<Ledger>>> load_ledger(OperationContext& session, uint32_t slot);

}  // namespace tandemfs
