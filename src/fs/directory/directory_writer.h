#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Adds or replaces the entry, or removes it if `target` is nullopt.
Status set_directory_entry(const Directory& directory, HashedName name,
                           std::optional<EntryTarget> target, EntryChangeKind kind);

// Removes the link of the empty `directory`, which ends its watches.
void remove_directory_link(Transaction& transaction, Inode& directory);

}  // namespace tandemfs
