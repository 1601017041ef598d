#include "format/xattr_page.h"

namespace tandemfs {
namespace {

// Precedes the name and the value. Entries are sorted by name.
struct XattrHeader {
  uint16_t name_bytes = 0;
  uint16_t value_bytes = 0;
};

bool is_valid_xattr(std::string_view name, std::string_view value) {
  if (name == kAccessAclName || name == kDefaultAclName) {
    const Acl acl = decode_acl(value).value_or(Acl());
    return name == kAccessAclName ? is_extended_acl(acl) : !acl.empty();
  }
  return !name.empty() && name.size() <= kMaxXattrNameBytes &&
         name.find('\0') == std::string_view::npos;
}

}  // namespace

Bytes encode_xattrs(const Xattrs& xattrs) {
  Bytes bytes;
  for (const auto& [name, value] : xattrs) {
    append_struct(bytes, XattrHeader{static_cast<uint16_t>(name.size()),
                                     static_cast<uint16_t>(value.size())});
    append_bytes(bytes, as_byte_span(name));
    append_bytes(bytes, as_byte_span(value));
  }
  return bytes;
}

std::optional<Xattrs> decode_xattrs(ByteSpan bytes) {
  Xattrs xattrs;
  for (ByteReader reader(bytes); !reader.empty();) {
    const auto header = reader.read_struct<XattrHeader>();
    const auto name = header ? reader.read_bytes(header->name_bytes) : std::nullopt;
    const auto value = name ? reader.read_bytes(header->value_bytes) : std::nullopt;
    if (!value || !is_valid_xattr(as_string_view(*name), as_string_view(*value)) ||
        !xattrs.emplace(as_string_view(*name), as_string_view(*value)).second) {
      return std::nullopt;
    }
  }
  return xattrs;
}

bool has_acl(const Xattrs& xattrs) {
  return xattrs.contains(kAccessAclName) || xattrs.contains(kDefaultAclName);
}

}  // namespace tandemfs
