#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Opens a directory in which `caller` is about to resolve `name`.
Result<Directory> open_parent(Transaction& transaction, const Credentials& caller, InodeId id,
                              std::string_view name);

Result<Inode> load_entry_target(Transaction& transaction, EntryTarget target, LockMode mode);

// Returns EEXIST. For a call that no lookup may have preceded, it first ends the file's buffering.
tl::unexpected<Error> report_existing_name(Transaction& transaction, EntryTarget target);

}  // namespace tandemfs
