#pragma once

#include "import/entry.h"

namespace tandemfs::tree_import {

// Whether `copy` is the result of an import since the last change of `source`. Only the change time
// shows a new extended attribute.
bool is_current_copy(const struct stat& source, const struct stat& copy);

// Fails with a message that names the first difference, in the metadata or the content.
Status compare_entries(const Entry& source, const Entry& copy);

}  // namespace tandemfs::tree_import
