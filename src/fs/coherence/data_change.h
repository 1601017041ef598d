#pragma once

// Orders a change of a file's data or size with what kernels cache of the file: its pages
// (page_cache.h) and its size (size_subscriber.h). The same for its owner and ACLs
// (permission_subscriber.h).

#include "fs/coherence/data_change_state.h"
#include "fs/coherence/permission_subscriber.h"

namespace tandemfs {

class SessionProvider;
class Transaction;
struct Inode;

// Precedes a change of the bytes of `range`, after which `inode` has `new_size`. For a truncation,
// `range` is everything from `new_size` on. The transaction holds `inode` exclusively, and
// stores it afterwards.
Status prepare_data_change(Transaction& transaction, Inode& inode, ByteRange range,
                           uint64_t new_size);

void prepare_owner_change(Transaction& transaction, InodeId inode);

// Precedes the return of a change that has succeeded, if it needs_finishing.
Task<Status> finish_data_change(SessionProvider& sessions, const DataChange& change);

}  // namespace tandemfs
