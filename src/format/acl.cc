#include "format/acl.h"

#include <linux/posix_acl_xattr.h>

#include <algorithm>

namespace tandemfs {
namespace {

constexpr uint32_t kAclVersion = POSIX_ACL_XATTR_VERSION;
// The kernel reads an ACL into one page, of 4 KiB on some nodes.
constexpr size_t kMaxEntryCount = (4096 - sizeof(kAclVersion)) / sizeof(AclEntry);
constexpr unsigned kNamedTags = ACL_USER | ACL_GROUP;
constexpr unsigned kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;

// The tags of the entries that correspond to the permission bits, from the least significant.
std::array<uint16_t, 3> get_mode_tags(const Acl& acl) {
  return {ACL_OTHER, static_cast<uint16_t>(is_extended_acl(acl) ? ACL_MASK : ACL_GROUP_OBJ),
          ACL_USER_OBJ};
}

}  // namespace

Status check_acl_limits(const Acl& acl) {
  const auto has_invalid_id = [](const AclEntry& entry) {
    return (entry.tag & kNamedTags) != 0 && entry.id == UINT32_MAX;
  };
  if (std::ranges::any_of(acl, has_invalid_id)) {
    return make_error(EINVAL);
  }
  return acl.size() <= kMaxEntryCount ? Status() : make_error(E2BIG);
}

// Each tag is one bit, and the tags' numeric order is the required order of the entries.
std::optional<Acl> decode_acl(std::string_view value) {
  ByteReader reader(as_byte_span(value));
  if (reader.read_struct<uint32_t>() != kAclVersion) {
    return std::nullopt;
  }
  Acl acl;
  unsigned seen_tags = 0;
  while (const auto entry = reader.read_struct<AclEntry>()) {
    const bool is_repeated_name =
        (entry->tag & kNamedTags) != 0 && !acl.empty() && acl.back().tag == entry->tag;
    if (!std::has_single_bit(entry->tag) || entry->tag > ACL_OTHER || entry->permissions > 07 ||
        (entry->tag <= seen_tags && !is_repeated_name)) {
      return std::nullopt;
    }
    seen_tags |= entry->tag;
    acl.push_back(*entry);
  }
  const unsigned expected_tags = kRequiredTags | ((seen_tags & kNamedTags) != 0 ? ACL_MASK : 0);
  if (!reader.empty() || (!acl.empty() && (seen_tags & expected_tags) != expected_tags)) {
    return std::nullopt;
  }
  return acl;
}

std::string encode_acl(const Acl& acl) {
  std::string value(as_string_view(get_struct_bytes(kAclVersion)));
  for (const AclEntry& entry : acl) {
    value += as_string_view(get_struct_bytes(entry));
  }
  return value;
}

bool is_extended_acl(const Acl& acl) {
  return std::ranges::find(acl, ACL_MASK, &AclEntry::tag) != acl.end();
}

uint32_t get_acl_permission_bits(const Acl& acl) {
  uint32_t bits = 0;
  for (int shift = 0; const uint16_t tag : get_mode_tags(acl)) {
    bits |= std::ranges::find(acl, tag, &AclEntry::tag)->permissions << shift;
    shift += 3;
  }
  return bits;
}

void set_acl_permission_bits(Acl& acl, uint32_t mode) {
  for (const uint16_t tag : get_mode_tags(acl)) {
    std::ranges::find(acl, tag, &AclEntry::tag)->permissions = mode & 07;
    mode >>= 3;
  }
}

}  // namespace tandemfs
