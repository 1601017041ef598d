#pragma once

// POSIX access control lists. Each is an extended attribute, in the encoding that Linux uses for
// getxattr and setxattr.

#include <linux/posix_acl.h>

#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace tandemfs {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

struct AclEntry {
  uint16_t tag = 0;          // ACL_USER_OBJ to ACL_OTHER.
  uint16_t permissions = 0;  // R_OK, W_OK and X_OK.
  uint32_t id = 0;           // Of ACL_USER and ACL_GROUP.

  bool operator==(const AclEntry&) const = default;
};

// Empty, or sorted by tag with one entry each for the owner, the group and others.
using Acl = std::vector<AclEntry>;

// Fails, with the error of setxattr, if a kernel would not accept `acl` from a node. Every
// permission check of its inode would then fail. decode_acl accepts such an ACL, since a volume may
// have one.
Status check_acl_limits(const Acl& acl);

// Returns nullopt unless `value` is a well-formed ACL.
std::optional<Acl> decode_acl(std::string_view value);
std::string encode_acl(const Acl& acl);

// Whether `acl` states more than permission bits can.
bool is_extended_acl(const Acl& acl);

// The permission bits are the entries of the owner, the mask (or else the group) and others.
uint32_t get_acl_permission_bits(const Acl& acl);
void set_acl_permission_bits(Acl& acl, uint32_t mode);

}  // namespace tandemfs
