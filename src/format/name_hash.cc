#include "format/name_hash.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <charconv>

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

std::optional<uint64_t> parse_name_seconds(std::string_view name) {
  if (find_group_host(name, NameHashVersion::kHostGroups).empty()) {
    return std::nullopt;
  }
  uint64_t seconds = 0;
  std::from_chars(name.data(), name.data() + name.size(), seconds);
  return seconds;
}

uint64_t hash_name(const Superblock& superblock, std::string_view name, NameHashVersion version,
                   const SliceSchedule& schedule) {
  const auto hash_text = [&](std::string_view text) {
    uint64_t hash = 0;
    crypto_shorthash_siphash24(reinterpret_cast<uint8_t*>(&hash), as_byte_span(text).data(),
                               text.size(), superblock.name_hash_key.data());
    return hash & kMaxNameHash;
  };
  const std::string_view host = find_group_host(name, version);
  const uint64_t hash =
      host.empty() ? hash_text(name) : combine_name_hashes(hash_text(host), hash_text(name));
  const auto seconds = schedule.periods.empty() ? std::nullopt : parse_name_seconds(name);
  return seconds ? set_time_slice(hash, version, *seconds, schedule.get_bit_count(*seconds)) : hash;
}

bool is_possible_name_hash(const Superblock& superblock, std::string_view name, uint64_t hash) {
  const std::optional<uint64_t> seconds = parse_name_seconds(name);
  for (const NameHashVersion version : {NameHashVersion::kPlain, NameHashVersion::kHostGroups}) {
    const uint64_t unsliced_hash = hash_name(superblock, name, version);
    for (uint32_t bit_count = 0; bit_count <= (seconds ? kMaxSliceBitCount : 0); ++bit_count) {
      if (hash == set_time_slice(unsliced_hash, version, seconds.value_or(0), bit_count)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace tandemfs
