#pragma once

// Stores a whole file under its final name, with one bucket lock and one commit. To other callers
// it is a rename from a name that nobody has seen. See journal/one-call.md.
//
// A larger file than one atomic write is first *staged*: it is written in parts to an orphan, which
// the last transaction gives its name. The slot allocator keeps a staged orphan from its collector,
// but only in memory. Whoever loads the slot allocator after a crash or a fence therefore frees it.

#include "fs/transaction/transaction.h"

namespace tandemfs {

// An Error code that is no errno: the session that has staged the file has ended.
inline constexpr int kStagedFileLost = -4;

// `staged_file` has the content if it is set. Otherwise that is `content`, of at most
// kMaxAtomicWriteBytes.
Result<RenameResult> put_file(Transaction& transaction, const Credentials& caller,
                              const PutRequest& request, ByteSpan content,
                              std::optional<InodeId> staged_file);

Result<InodeId> create_staged_file(Transaction& transaction, const Credentials& caller,
                                   const PutRequest& request);

Result<WriteResult> append_to_staged_file(Transaction& transaction, const Credentials& caller,
                                          InodeId id, ByteSpan data);

}  // namespace tandemfs
