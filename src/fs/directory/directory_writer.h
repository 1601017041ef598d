#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Adds or replaces the entry, or removes it if `target` is nullopt.
Status set_directory_entry(const Directory& directory, HashedName name,
                           std::optional<EntryTarget> target, EntryChangeKind kind);

}  // namespace tandemfs
