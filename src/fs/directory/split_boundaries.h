#pragma once

// Chooses the hashes at which a bucket is split. The hash is keyed, so equal ranges get equal
// shares of the names that are in no host group, and of the names of one group.

#include "format/directory_page.h"

namespace tandemfs {

enum class SplitCause : uint8_t { kCapacity, kContention };

struct HashRange {
  uint64_t first_hash = 0;
  uint64_t last_hash = 0;  // Inclusive.

  uint64_t get_width() const { return last_hash - first_hash + 1; }
};

// Returns the part of the range of `page` that is in the host group of `hash`, which `page` covers.
HashRange get_group_range(const DirectoryFields& page, uint64_t hash);

// Returns the first hash of each part of `bucket`, whose sorted entries are `entries`. A split for
// capacity has two parts. One for contention, into at least three, separates a host group from the
// rest of the bucket and divides that group: the group of `group_hash`, or else the only one among
// the entries. Fails with ENOSPC if the range is too narrow.
Result<std::vector<uint64_t>> choose_split_boundaries(const DirectoryFields& bucket,
                                                      std::span<const DirectoryEntry> entries,
                                                      uint64_t part_count, SplitCause cause,
                                                      std::optional<uint64_t> group_hash);

}  // namespace tandemfs
