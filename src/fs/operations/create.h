#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Returns a locked inode with one link, which the caller stores and names in `directory`.
Result<Inode> allocate_inode(const Credentials& caller, const Directory& directory,
                             const NewInode& request);

// With `open_flags`, opens an existing regular file instead of failing with EEXIST.
Result<Attributes> create_inode(Transaction& transaction, const Credentials& caller,
                                InodeId directory_id, std::string_view name,
                                const NewInode& request, std::optional<int> open_flags);

}  // namespace tandemfs
