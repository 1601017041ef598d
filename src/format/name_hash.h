#pragma once

// The keyed hash that orders the names of a directory.
//
// A Maildir name has the form SECONDS.UNIQUE.HOST, optionally followed by ",..." or ":...". With
// kHostGroups, the high 16 bits of its hash come from HOST alone, so the names that one server
// delivers form one range of a directory, its *host group*. The locks of that range stay on the
// server, and its deliveries need no lock message. See journal/host-groups.md.

#include <string_view>

#include "format/superblock.h"

namespace tandemfs {

inline constexpr uint64_t kMaxNameHash = (uint64_t{1} << 62) - 1;
inline constexpr uint64_t kHostGroupWidth = (kMaxNameHash + 1) >> 16;

// Fixed when a directory is created. The versions agree on every name without a HOST.
enum class NameHashVersion : uint8_t { kPlain, kHostGroups };

// Returns the HOST of `name`, or an empty string unless `name` is in a host group.
std::string_view find_group_host(std::string_view name, NameHashVersion version);

uint64_t hash_name(const Superblock& superblock, std::string_view name,
                   NameHashVersion version = NameHashVersion::kPlain);

// Returns the hash of a name in a host group, from the kPlain hashes of its HOST and of itself.
constexpr uint64_t combine_name_hashes(uint64_t host_hash, uint64_t plain_hash) {
  return round_down(host_hash, kHostGroupWidth) + plain_hash % kHostGroupWidth;
}

}  // namespace tandemfs
