#pragma once

#include "import/entry.h"

namespace tandemfs::tree_import {

// Fails with a message that names the first difference, in the metadata or the content. It is the
// only evidence that a copy is current. No time shows that: the source can change between its read
// and the put, the two clocks differ, and each link or removal raises the copy's change time.
Status compare_entries(const Entry& source, const Entry& copy);

inline constexpr std::string_view kForeignLinkProperty = "a hard link that the source lacks";

// Fails unless `is_equal`, with a message that the copy has `property`.
Status require_equal(bool is_equal, std::string_view property);

}  // namespace tandemfs::tree_import
