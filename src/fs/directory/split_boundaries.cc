#include "fs/directory/split_boundaries.h"

#include <algorithm>

namespace tandemfs {
namespace {

// Prefers equal widths, and then a boundary that leaves the entries of each host together. At most
// three splits therefore halve a bucket, whatever its names are.
uint64_t choose_capacity_boundary(const DirectoryFields& bucket,
                                  std::span<const DirectoryEntry> entries) {
  const uint64_t middle = bucket.first_hash + (bucket.last_hash - bucket.first_hash + 1) / 2;
  if (entries[entries.size() / 4].hash < middle && middle <= entries[entries.size() * 3 / 4].hash) {
    return middle;
  }
  const uint64_t median = entries[entries.size() / 2].hash;
  const HashRange group = get_group_range(bucket, median);
  if (entries.front().hash < group.first_hash) {
    return group.first_hash;
  }
  return entries.back().hash > group.last_hash ? group.last_hash + 1 : median;
}

// Returns a hash of the host group that has most of `entries`, if no other group has any. With
// NameHashVersion::kPlain, names with one host have no common range.
std::optional<uint64_t> find_only_group(std::span<const DirectoryEntry> entries) {
  std::optional<uint64_t> group_hash;
  size_t entry_count = 0;
  for (const DirectoryEntry& entry : entries) {
    if (find_group_host(entry.name, NameHashVersion::kHostGroups).empty()) {
      continue;
    }
    if (group_hash && *group_hash / kHostGroupWidth != entry.hash / kHostGroupWidth) {
      return std::nullopt;
    }
    group_hash = entry.hash;
    ++entry_count;
  }
  return entry_count >= 2 && 2 * entry_count > entries.size() ? group_hash : std::nullopt;
}

}  // namespace

HashRange get_group_range(const DirectoryFields& page, uint64_t hash) {
  const uint64_t first_hash = round_down(hash, kHostGroupWidth);
  return {std::max(page.first_hash, first_hash),
          std::min(page.last_hash, first_hash + kHostGroupWidth - 1)};
}

Result<std::vector<uint64_t>> choose_split_boundaries(const DirectoryFields& bucket,
                                                      std::span<const DirectoryEntry> entries,
                                                      uint64_t part_count, SplitCause cause,
                                                      std::optional<uint64_t> group_hash) {
  std::vector<uint64_t> boundaries = {bucket.first_hash};
  HashRange range{bucket.first_hash, bucket.last_hash};
  if (cause == SplitCause::kCapacity) {
    boundaries.push_back(choose_capacity_boundary(bucket, entries));
  } else if (const auto hash = group_hash ? group_hash : find_only_group(entries);
             hash && part_count >= 3) {
    range = get_group_range(bucket, *hash);
    if (range.first_hash > bucket.first_hash) {
      boundaries.push_back(range.first_hash);
    }
    if (range.last_hash < bucket.last_hash) {
      boundaries.push_back(range.last_hash + 1);
    }
  }
  const uint64_t equal_part_count = part_count - boundaries.size() + 1;
  for (uint64_t index = 1; index < equal_part_count; ++index) {
    boundaries.push_back(range.first_hash + index * (range.get_width() / equal_part_count));
  }
  std::ranges::sort(boundaries);
  if (std::ranges::adjacent_find(boundaries) != boundaries.end()) {
    return make_error(ENOSPC);
  }
  return boundaries;
}

}  // namespace tandemfs
