#pragma once

// The keyed hash that orders the names of a directory.
//
// A Maildir name has the form SECONDS.UNIQUE.HOST, optionally followed by ",..." or ":...". With
// kHostGroups, the high 16 bits of its hash come from HOST alone, so the names that one server
// delivers form one range of a directory, its *host group*. The locks of that range stay on the
// server, and its deliveries need no lock message. See journal/host-groups.md.

#include <optional>
#include <string_view>

#include "format/slice_schedule.h"
#include "format/superblock.h"

namespace tandemfs {

inline constexpr uint64_t kMaxNameHash = (uint64_t{1} << 62) - 1;
inline constexpr uint64_t kHostGroupWidth = (kMaxNameHash + 1) >> 16;
// A hash modulo this is the same with any version and schedule.
inline constexpr uint64_t kMinSliceWidth = kHostGroupWidth >> kMaxSliceBitCount;

// Fixed when a directory is created. The versions agree on every name without a HOST.
enum class NameHashVersion : uint8_t { kPlain, kHostGroups };

// Returns the HOST of `name`, or an empty string unless `name` is in a host group.
std::string_view find_group_host(std::string_view name, NameHashVersion version);

// Returns the SECONDS of `name`, if it has a HOST.
std::optional<uint64_t> parse_name_seconds(std::string_view name);

uint64_t hash_name(const Superblock& superblock, std::string_view name,
                   NameHashVersion version = NameHashVersion::kPlain,
                   const SliceSchedule& schedule = {});

// Whether `hash` is that of `name` with any version and schedule.
bool is_possible_name_hash(const Superblock& superblock, std::string_view name, uint64_t hash);

// Replaces the `bit_count` highest bits of `hash` that do not come from HOST with a time slice.
constexpr uint64_t set_time_slice(uint64_t hash, NameHashVersion version, uint64_t seconds,
                                  uint32_t bit_count) {
  const uint64_t group_width =
      version == NameHashVersion::kHostGroups ? kHostGroupWidth : kMaxNameHash + 1;
  const uint64_t slice_width = group_width >> bit_count;
  const uint64_t slice_mask = group_width - slice_width;
  return (hash & ~slice_mask) | (seconds / kSliceSeconds * slice_width & slice_mask);
}

// Returns the hash of a name in a host group, from the kPlain hashes of its HOST and of itself.
constexpr uint64_t combine_name_hashes(uint64_t host_hash, uint64_t plain_hash) {
  return round_down(host_hash, kHostGroupWidth) + plain_hash % kHostGroupWidth;
}

}  // namespace tandemfs
