#pragma once

#include "fs/directory/directory.h"

namespace tandemfs {

// Whether get_directory_attributes needs no message, no disk read and no flush. The result is
// valid until the caller's next suspension.
bool has_cached_times(const Directory& directory);

}  // namespace tandemfs
