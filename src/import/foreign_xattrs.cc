#include "import/foreign_xattrs.h"

#include <linux/nfs4.h>

#include <boost/endian/arithmetic.hpp>

namespace tandemfs::tree_import {
namespace {

using Big32 = boost::endian::big_uint32_t;

constexpr std::string_view kNfs4AclName = "system.nfs4_acl";

// The XDR encoding of nfsace4 in RFC 7530. The principal follows, padded to 4 bytes.
struct Nfs4AclEntry {
  Big32 type;
  Big32 flags;
  Big32 access_mask;
  Big32 principal_bytes;
};

// A server shows such an ACL for each file that has only a mode.
bool is_trivial_nfs4_acl(std::string_view value) {
  constexpr uint32_t kInheritanceFlags = NFS4_ACE_FILE_INHERIT_ACE | NFS4_ACE_DIRECTORY_INHERIT_ACE;
  ByteReader reader(as_byte_span(value));
  if (!reader.read_struct<Big32>()) {  // The count of entries.
    return false;
  }
  while (!reader.empty()) {
    const auto entry = reader.read_struct<Nfs4AclEntry>();
    const auto padded =
        entry ? reader.read_bytes(round_up(entry->principal_bytes, sizeof(Big32))) : std::nullopt;
    if (!padded || (entry->flags & kInheritanceFlags) != 0) {
      return false;
    }
    const std::string_view principal = as_string_view(padded->first(entry->principal_bytes));
    if (principal != "OWNER@" && principal != "GROUP@" && principal != "EVERYONE@") {
      return false;
    }
  }
  return true;
}

}  // namespace

Status report_foreign_xattrs(const Entry& source, Progress& progress) {
  bool has_lost_acl = false;
  for (const std::string& name : TRY(source.list_xattrs())) {
    if (!is_portable_xattr(name)) {
      progress.count_omitted_xattr(name);
      has_lost_acl |= name == kNfs4AclName && !is_trivial_nfs4_acl(TRY(source.read_xattr(name)));
    }
  }
  return has_lost_acl
             ? make_error(EOPNOTSUPP,
                          "the copy lacks the NFSv4 ACL, which has named or inheritable entries")
             : Status();
}

}  // namespace tandemfs::tree_import
