#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

// With `open_flags`, opens an existing regular file instead of failing with EEXIST.
Result<Attributes> create_inode(Transaction& transaction, const Credentials& caller,
                                InodeId directory_id, std::string_view name,
                                const NewInode& request, std::optional<int> open_flags);

}  // namespace tandemfs
