#pragma once

// The steps that the splits for capacity and for contention share. See directory_structure.h.

#include <map>

#include "fs/directory/directory.h"
#include "fs/directory/split_boundaries.h"

namespace tandemfs {

inline constexpr uint64_t kContentionSplitWays = 16;

// Divides `node` among new pages and its own, and adds those to `parent`, which has room. If `node`
// is `parent`, its content moves one level down instead. With `buckets_per_part`, the parts of a
// root's entries are index pages with that many buckets each.
Status split_node(Transaction& transaction, DirectoryNode& parent, DirectoryNode& node,
                  uint64_t part_count, SplitCause cause, uint64_t buckets_per_part = 0);

// Splits several contended buckets below `parent`, which is held exclusively and has room for their
// parts. `part_counts` is by child index. The transaction has claimed the pages. `group_hash` is
// that of choose_split_boundaries, for a single bucket.
Status split_buckets(const Directory& directory, DirectoryNode& parent,
                     const std::map<size_t, uint64_t>& part_counts, uint64_t buckets_per_part = 0,
                     std::optional<uint64_t> group_hash = {});

// Returns true if the last of `indexes`, which start at the root, can take `child_count` more
// children, and few other nodes are queued for it. Otherwise it splits one of them.
Result<bool> ensure_index_capacity(const Directory& directory, std::span<DirectoryNode> indexes,
                                   size_t child_count, SplitCause cause);

}  // namespace tandemfs
