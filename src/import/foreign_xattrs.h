#pragma once

// The extended attributes of the source's own filesystem, which no copy can have.

#include "import/entry.h"
#include "import/progress.h"

namespace tandemfs::tree_import {

// Counts those of `source` in `progress`. Fails if one is an NFSv4 ACL that a mode cannot replace.
Status report_foreign_xattrs(const Entry& source, Progress& progress);

}  // namespace tandemfs::tree_import
