#include "fs/operations/xattr_operations.h"

#include <sys/xattr.h>
#include <unistd.h>

#include "fs/coherence/data_change.h"
#include "fs/directory/directory.h"
#include "fs/directory/directory_times.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"

namespace tandemfs {
namespace {

constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kTrustedPrefix = "trusted.";
constexpr std::string_view kSecurityPrefix = "security.";
constexpr std::string_view kSystemPrefix = "system.";

// A change that has passed its permission check.
struct XattrChange {
  std::string name;
  std::optional<std::string> value;
  std::optional<uint32_t> mode;
};

bool is_acl_name(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}

Status validate_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxXattrNameBytes) {
    return make_error(ERANGE);
  }
  for (const std::string_view prefix : {kUserPrefix, kTrustedPrefix, kSecurityPrefix}) {
    if (name.starts_with(prefix)) {
      return name == prefix || name.find('\0') != std::string_view::npos ? make_error(EINVAL)
                                                                         : Status();
    }
  }
  return make_error(EOPNOTSUPP);
}

// The rules of xattr(7) for a name other than an ACL's. `mask` is R_OK or W_OK.
Status check_xattr_permission(const Credentials& caller, const Inode& inode, std::string_view name,
                              int mask) {
  const bool is_write = mask == W_OK;
  bool is_allowed = true;
  if (name.starts_with(kTrustedPrefix)) {
    is_allowed = caller.uid == 0;
  } else if (name.starts_with(kSecurityPrefix)) {
    is_allowed = caller.uid == 0 || !is_write;
  } else if (name.starts_with(kUserPrefix)) {
    const bool is_sticky = S_ISDIR(inode.mode) && (inode.mode & S_ISVTX) != 0;
    is_allowed = (S_ISREG(inode.mode) || S_ISDIR(inode.mode)) &&
                 (!is_write || !is_sticky || is_owner_or_root(caller, inode));
  }
  if (!is_allowed) {
    return make_error(is_write ? EPERM : ENODATA);
  }
  if (!name.starts_with(kSecurityPrefix) && !name.starts_with(kSystemPrefix)) {
    TRY(check_permission(caller, inode, mask));
  }
  return validate_name(name);
}

Result<XattrChange> plan_acl_change(const Credentials& caller, const Inode& inode,
                                    std::string_view name, std::string_view value) {
  const std::optional<Acl> acl = value.empty() ? Acl() : decode_acl(value);
  if (S_ISLNK(inode.mode)) {
    return make_error(EOPNOTSUPP);
  }
  if (!acl) {
    return make_error(EINVAL);
  }
  if (name == kDefaultAclName && !S_ISDIR(inode.mode) && !acl->empty()) {
    return make_error(EACCES);
  }
  if (!is_owner_or_root(caller, inode)) {
    return make_error(EPERM);
  }
  TRY(check_acl_limits(*acl));
  XattrChange change{std::string(name)};
  if (name == kAccessAclName ? is_extended_acl(*acl) : !acl->empty()) {
    change.value = value;
  }
  if (name == kAccessAclName && !acl->empty()) {
    change.mode = restrict_setgid_bit(caller, {inode.uid, inode.gid},
                                      (inode.mode & ~ACCESSPERMS) | get_acl_permission_bits(*acl));
  }
  return change;
}

Status apply_xattr_change(Transaction& transaction, Inode& inode, const XattrChange& change) {
  Xattrs xattrs = TRY(load_xattrs(transaction, inode));
  if (change.value) {
    xattrs[change.name] = *change.value;
  } else if (xattrs.erase(change.name) == 0 && !change.mode) {
    return {};  // Removing an absent ACL leaves the change time.
  }
  TRY(store_xattrs(transaction, inode, xattrs));
  inode.mode = change.mode.value_or(inode.mode);
  TRY(update_change_time(transaction, inode));
  inode.store_page(transaction);
  return {};
}

}  // namespace

Result<std::string> get_inode_xattr(Transaction& transaction, const Credentials& caller, InodeId id,
                                    std::string_view name) {
  Inode inode = TRY(load_inode(transaction, id, LockMode::kShared));
  if (name == kAccessAclName && !inode.access_acl.empty()) {
    set_acl_permission_bits(inode.access_acl, inode.mode);
    return encode_acl(inode.access_acl);
  }
  if (!is_acl_name(name)) {
    TRY(check_xattr_permission(caller, inode, name, R_OK));
  } else if (S_ISLNK(inode.mode)) {
    return make_error(EOPNOTSUPP);
  }
  if (inode.xattr_address == 0) {
    return make_error(ENODATA);
  }
  Xattrs xattrs = TRY(load_xattrs(transaction, inode));
  const auto found = xattrs.find(name);
  if (found == xattrs.end()) {
    return make_error(ENODATA);
  }
  return std::move(found->second);
}

Result<std::vector<std::string>> list_inode_xattrs(Transaction& transaction,
                                                   const Credentials& caller, InodeId id) {
  const Inode inode = TRY(load_inode(transaction, id, LockMode::kShared));
  const Xattrs xattrs = TRY(load_xattrs(transaction, inode));
  std::vector<std::string> names;
  for (const auto& [name, value] : xattrs) {
    // A backup by a caller with unknown capabilities must be complete. The kernel guards the
    // values.
    if (!name.starts_with(kTrustedPrefix) ||
        find_root_capability(caller, CAP_SYS_ADMIN).value_or(true)) {
      names.push_back(name);
    }
  }
  return names;
}

Status set_inode_xattr(Transaction& transaction, const Credentials& caller, InodeId id,
                       std::string_view name, std::optional<std::string_view> value, int flags) {
  Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
  if (is_acl_name(name)) {
    const XattrChange change = TRY(plan_acl_change(caller, inode, name, value.value_or("")));
    return apply_xattr_change(transaction, inode, change);
  }
  // The kernel sends this before a truncation or chown has passed its permission check, and
  // ignores exactly this error. Those operations remove the capabilities if they succeed.
  if (name == kCapabilityName && !value &&
      !find_root_capability(caller, CAP_SETFCAP, InodeOwner{inode.uid, inode.gid}).value_or(true)) {
    return make_error(EOPNOTSUPP);
  }
  TRY(check_xattr_permission(caller, inode, name, W_OK));
  const Xattrs xattrs = TRY(load_xattrs(transaction, inode));
  if (xattrs.contains(name) && (flags & XATTR_CREATE) != 0) {
    return make_error(EEXIST);
  }
  if (!xattrs.contains(name) && (!value || (flags & XATTR_REPLACE) != 0)) {
    return make_error(ENODATA);
  }
  if (value && value->size() > kMaxXattrBytes) {
    return make_error(ENOSPC);
  }
  return apply_xattr_change(transaction, inode,
                            {std::string(name), std::optional<std::string>(value)});
}

Xattrs inherit_acls(const Credentials& caller, const Inode& parent, uint32_t& mode) {
  Xattrs xattrs;
  if (S_ISLNK(mode)) {
    return xattrs;
  }
  const Acl& acl = parent.default_acl;
  mode &= ~ACCESSPERMS | (acl.empty() ? ~caller.umask : get_acl_permission_bits(acl));
  if (is_extended_acl(acl)) {
    xattrs.emplace(kAccessAclName, encode_acl(acl));
  }
  if (S_ISDIR(mode) && !acl.empty()) {
    xattrs.emplace(kDefaultAclName, encode_acl(acl));
  }
  return xattrs;
}

Status remove_capabilities(Transaction& transaction, Inode& inode) {
  Xattrs xattrs = TRY(load_xattrs(transaction, inode));
  if (xattrs.erase(std::string(kCapabilityName)) > 0) {
    TRY(store_xattrs(transaction, inode, xattrs));
  }
  return {};
}

}  // namespace tandemfs
