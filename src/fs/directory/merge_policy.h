#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Returns the latest change time of an empty bucket that a listing by this node should merge, or
// nullopt if it should merge none.
std::optional<int64_t> get_mergeable_change_time_ns(const DirectoryContext& session,
                                                    const DirectoryNode& root);

}  // namespace tandemfs
