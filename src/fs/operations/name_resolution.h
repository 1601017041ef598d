#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Opens a directory in which `caller` is about to resolve `name`.
Result<Directory> open_parent(Transaction& transaction, const Credentials& caller, InodeId id,
                              std::string_view name);

Result<Inode> load_entry_target(Transaction& transaction, EntryTarget target, LockMode mode);

}  // namespace tandemfs
