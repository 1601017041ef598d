#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "format/directory_page.h"

namespace tandemfs {

// The keyed hashes of recent names and hosts. SipHash costs 250 instructions, and the kernel sends
// the two names of a delivery six times.
class NameHashCache {
 public:
  // Requires that `name` is not empty. The hash has no time slice.
  HashedName make_hashed_name(const Superblock& superblock, std::string_view name,
                              NameHashVersion version);

  // How many hosts would account for the recent names, if each had as many as that of `name`.
  // Requires `name.has_host_group`.
  uint64_t estimate_host_count(const Superblock& superblock, HashedName name) const;

 private:
  struct Name {
    std::string text;
    NameHashVersion version = NameHashVersion::kPlain;
    uint64_t hash = 0;
    bool has_host_group = false;
    std::optional<uint64_t> seconds;
  };
  struct Host {
    std::string text;
    uint64_t hash = 0;
    uint64_t name_count = 0;
  };

  const Host& record_host(const Superblock& superblock, std::string_view text);

  // An unkeyed checksum selects the element of both, so a collision costs one SipHash.
  std::array<Name, 128> names_;
  boost::unordered_flat_map<uint64_t, Host> hosts_;
  uint64_t name_count_ = 0;  // The sum over `hosts_`.
};

}  // namespace tandemfs
