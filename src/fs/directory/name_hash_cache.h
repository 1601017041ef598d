#pragma once

#include <array>
#include <string>

#include "base/checksum.h"
#include "format/directory_page.h"

namespace tandemfs {

// The keyed hashes of the last few names and host names. SipHash costs 350 instructions, and the
// kernel sends the two names of a delivery six times.
class NameHashCache {
 public:
  // Requires that `name` is not empty.
  HashedName make_hashed_name(const Superblock& superblock, std::string_view name,
                              NameHashVersion version) {
    Entry& entry = get_entry(superblock, name);
    if (version == NameHashVersion::kPlain) {
      return {name, entry.plain_hash};
    }
    if (!entry.group_hash) {
      const std::string_view host = find_group_host(name, version);
      if (host.empty()) {
        return {name, entry.plain_hash};
      }
      entry.group_hash = combine_name_hashes(hash_host(superblock, host), entry.plain_hash);
    }
    return {name, *entry.group_hash, /*has_host_group=*/true};
  }

 private:
  struct Entry {
    uint64_t plain_hash = 0;
    std::optional<uint64_t> group_hash;
    std::string text;

    // Returns false if the entry already had `name`.
    bool assign_name(const Superblock& superblock, std::string_view name) {
      if (text == name) {
        return false;
      }
      text = name;
      plain_hash = hash_name(superblock, name);
      return true;
    }
  };

  // The unkeyed checksum only selects a slot, so a collision costs one SipHash.
  static size_t get_slot(std::string_view text) { return compute_checksum(as_byte_span(text), 0); }

  Entry& get_entry(const Superblock& superblock, std::string_view name) {
    Entry& entry = names_[get_slot(name) % names_.size()];
    if (entry.assign_name(superblock, name)) {
      entry.group_hash.reset();
    }
    return entry;
  }

  uint64_t hash_host(const Superblock& superblock, std::string_view host) {
    Entry& entry = hosts_[get_slot(host) % hosts_.size()];
    entry.assign_name(superblock, host);
    return entry.plain_hash;
  }

  std::array<Entry, 128> names_;
  std::array<Entry, 16> hosts_;
};

}  // namespace tandemfs
