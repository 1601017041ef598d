#pragma once

// A volume gains a bit of Superblock::required_features when it first needs it, so it stays
// readable by older programs until then.

#include "fs/transaction/transaction.h"

namespace tandemfs {

// Makes the bit `feature` durable in the superblock before `transaction` commits.
void require_feature(Transaction& transaction, uint64_t feature);

// Makes kFormatVersion durable in the superblock. Call it before the first transaction.
Task<Status> require_current_format(TransactionContext& session);

}  // namespace tandemfs
