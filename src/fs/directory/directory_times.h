#pragma once

// Keeps a directory's times and its count of subdirectories. See journal/directory-times.md.

#include "fs/directory/directory.h"

namespace tandemfs {

// Locks the root in the mode that record_directory_change will need. Call it before find_entry.
Status prepare_directory_change(const Directory& directory);
// Updates the times after set_directory_entry.
Status record_directory_change(const Directory& directory, int subdirectory_count_change = 0);
// Follows update_change_time.
Status set_directory_modification_time(const Directory& directory, int64_t time_ns);
Result<Attributes> get_directory_attributes(const Directory& directory);

// Sets the ctime of `inode`, which the transaction holds exclusively and then stores. That of a
// file is the clock's. That of a directory is also later than its earlier times, unless `may_reset`
// is true and those are over a day ahead. A reset needs set_directory_modification_time too.
Status update_change_time(Transaction& transaction, Inode& inode, bool may_reset = false);

// Whether another node is likely to make the directory's next change.
bool is_written_by_several_nodes(const DirectoryContext& session, const DirectoryView& root);

}  // namespace tandemfs
