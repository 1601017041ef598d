#include "format/name_hash.h"

#include <sodium/crypto_shorthash_siphash24.h>

namespace tandemfs {

std::string_view find_group_host(std::string_view name, NameHashVersion version) {
  constexpr size_t kSecondsLength = 10;
  if (version == NameHashVersion::kPlain || name.size() <= kSecondsLength ||
      name[kSecondsLength] != '.' ||
      !std::ranges::all_of(name.substr(0, kSecondsLength),
                           [](char digit) { return digit >= '0' && digit <= '9'; })) {
    return {};
  }
  const size_t separator = name.find('.', kSecondsLength + 1);
  if (separator == std::string_view::npos) {
    return {};
  }
  name.remove_prefix(separator + 1);
  return name.substr(0, std::min(name.find(','), name.find(':')));
}

uint64_t hash_name(const Superblock& superblock, std::string_view name, NameHashVersion version) {
  const auto hash_text = [&](std::string_view text) {
    uint64_t hash = 0;
    crypto_shorthash_siphash24(reinterpret_cast<uint8_t*>(&hash), as_byte_span(text).data(),
                               text.size(), superblock.name_hash_key.data());
    return hash & kMaxNameHash;
  };
  const std::string_view host = find_group_host(name, version);
  return host.empty() ? hash_text(name) : combine_name_hashes(hash_text(host), hash_text(name));
}

}  // namespace tandemfs
