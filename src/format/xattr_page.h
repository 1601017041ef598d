#pragma once

// The extended attributes of an inode are one byte string, divided among a chain of pages that
// starts at InodeFields::xattr_address.

#include <map>

#include "format/acl.h"
#include "format/page.h"

namespace tandemfs {

struct XattrPageFields {
  uint64_t inode_address = 0;
  uint64_t next_address = 0;  // 0 in the last page.
};

using XattrPage = Page<PageType::kXattr, XattrPageFields, uint8_t>;

// The whole chain is rewritten by one transaction, which must fit in the smallest journal.
inline constexpr size_t kMaxXattrPageCount = 4;
// Of an inode's encoded attributes: each takes its name, its value and 4 bytes.
inline constexpr size_t kMaxXattrBytes = kMaxXattrPageCount * XattrPage::kCapacity;
inline constexpr size_t kMaxXattrNameBytes = 255;

// Values by full name. The inode's mode overrides the access ACL's permission bits, so that chmod
// changes the inode only.
using Xattrs = std::map<std::string, std::string, std::less<>>;

// Requires that no name or value is longer than kMaxXattrBytes.
Bytes encode_xattrs(const Xattrs& xattrs);
// Returns nullopt if an entry, a name or an ACL is malformed.
std::optional<Xattrs> decode_xattrs(ByteSpan bytes);

bool has_acl(const Xattrs& xattrs);

}  // namespace tandemfs
