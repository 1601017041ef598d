#pragma once

// Runs operations on any filesystem: a put by a temporary file, fsync and rename.

#include "library/operation.h"

namespace tandemfs::library {

// Gives each operation that has kNeedsSystemCalls its result.
void run_by_system_calls(int directory, Operations operations);

}  // namespace tandemfs::library
