#pragma once

// Finds the names that the journals hold for a directory page that cannot be rebuilt. A delta holds
// an added name wholly unless its base had the same bytes at that offset, and the keyed hash
// verifies a name wherever it is found.

#include "format/directory_page.h"
#include "format/quarantine.h"
#include "journal/page_history.h"

namespace tandemfs {

// The fields of the page after all changes of `history`, whose bases may be wrong.
DirectoryFields infer_directory_fields(const PageHistory& history, ByteSpan disk_page);

// Appends the names, in the directory and the hash range of `target`, that a valid `disk_page` or
// a change of `history` has. A split has moved them to the target's page if these are of another.
void collect_recorded_names(const Superblock& superblock, const DirectoryFields& target,
                            const PageHistory& history, ByteSpan disk_page,
                            std::vector<RecordedName>& names);

// Sorts `names` from the newest to the oldest, and keeps the newest of each name and inode.
void sort_recorded_names(std::vector<RecordedName>& names);

}  // namespace tandemfs
