#pragma once

// What other nodes can learn of an admitted node that is still joining. It takes the space lock and
// its restoration lock before it opens its journal, so an open journal shows that both cover it.

#include "fs/transaction/context.h"

namespace tandemfs {

// Tells the lock service again, in the background, of the inodes that the node's callers reference.
// Returns once it has the node's restoration lock, which it keeps until it has finished.
Task<> start_restoring_references(TransactionContext& session);

// Whether each other node is absent, or has opened its journal under its current admission.
Task<bool> have_all_nodes_joined(TransactionContext& session);

// Waits until each other node is absent or has restored its references.
Task<> wait_for_restored_references(TransactionContext& session);

}  // namespace tandemfs
