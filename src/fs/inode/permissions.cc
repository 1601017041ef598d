#include "fs/inode/permissions.h"

#include <unistd.h>

namespace tandemfs {
namespace {

bool grants_access(uint32_t permissions, int mask) { return (mask & ~permissions & 07) == 0; }

// Returns nullopt if the caller's supplementary groups are unknown.
std::optional<bool> find_membership(const Credentials& caller, uint32_t gid) {
  if (caller.gid == gid || !caller.has_supplementary_group) {
    return caller.gid == gid;
  }
  return caller.has_supplementary_group(caller, gid);
}

// For a caller that is not the owner. The group bits of `mode` are the ACL's mask.
bool is_allowed_by_acl(const Credentials& caller, const Acl& acl, uint32_t mode, uint32_t gid,
                       int mask) {
  bool is_other_allowed = grants_access(mode, mask);
  for (const AclEntry& entry : acl) {
    const bool is_granted = grants_access(entry.permissions & mode >> 3, mask);
    if (entry.tag == ACL_USER && entry.id == caller.uid) {
      return is_granted;
    }
    // A membership test may read procfs, so it is made only if it can change the result.
    if ((entry.tag == ACL_GROUP_OBJ || entry.tag == ACL_GROUP) &&
        (is_granted || is_other_allowed) &&
        find_membership(caller, entry.tag == ACL_GROUP ? entry.id : gid).value_or(!is_granted)) {
      if (is_granted) {
        return true;
      }
      is_other_allowed = false;
    }
  }
  return is_other_allowed;
}

}  // namespace

std::optional<bool> find_root_capability(const Credentials& caller, int capability,
                                         std::optional<InodeOwner> owner) {
  if (caller.uid != 0 || !caller.has_capability) {
    return caller.uid == 0;
  }
  return caller.has_capability(caller, capability, owner);
}

// An unknown membership or capability never grants access.
Status check_permission(const Credentials& caller, const Inode& inode, int mask) {
  bool is_allowed = grants_access(inode.mode, mask);
  if (caller.uid == inode.uid) {
    is_allowed = grants_access(inode.mode >> 6, mask);
  } else if (!inode.access_acl.empty() && (inode.mode & S_IRWXG) != 0) {
    // Linux ignores an ACL whose mask is empty.
    is_allowed = is_allowed_by_acl(caller, inode.access_acl, inode.mode, inode.gid, mask);
  } else if (grants_access(inode.mode >> 3, mask) != is_allowed &&
             find_membership(caller, inode.gid).value_or(is_allowed)) {
    is_allowed = !is_allowed;
  }
  const bool can_override = (mask & X_OK) == 0 || S_ISDIR(inode.mode) || (inode.mode & 0111) != 0;
  is_allowed = is_allowed ||
               (caller.is_kernel_check_final && caller.is_kernel_check_final(caller, inode.id)) ||
               (can_override && find_root_capability(caller, CAP_DAC_OVERRIDE).value_or(false));
  return is_allowed ? Status() : make_error(EACCES);
}

bool is_group_member(const Credentials& caller, uint32_t gid) {
  return find_membership(caller, gid).value_or(caller.has_kernel_check);
}

bool is_owner_or_root(const Credentials& caller, const InodeFields& inode) {
  return caller.uid == 0 || caller.uid == inode.uid;
}

Status check_removal_permission(const Credentials& caller, const Inode& directory,
                                const Inode& target) {
  TRY(check_permission(caller, directory, W_OK | X_OK));
  if ((directory.mode & S_ISVTX) != 0 && !is_owner_or_root(caller, target) &&
      caller.uid != directory.uid) {
    return make_error(EPERM);
  }
  return caller.may_be_mount_point && caller.may_be_mount_point(target.id) ? make_error(EBUSY)
                                                                           : Status();
}

Status check_sticky_open_permission(const Credentials& caller, const InodeFields& directory,
                                    const InodeFields& file) {
  if ((directory.mode & S_ISVTX) == 0 || file.uid == caller.uid || file.uid == directory.uid ||
      caller.read_protected_regular == nullptr) {
    return {};
  }
  const int level = caller.read_protected_regular();
  const uint32_t protected_bits = (level >= 1 ? S_IWOTH : 0) | (level >= 2 ? S_IWGRP : 0);
  return (directory.mode & protected_bits) == 0 ? Status() : make_error(EACCES);
}

Status check_link_permission(const Credentials& caller, const Inode& inode) {
  const bool is_set_id = (inode.mode & S_ISUID) != 0 || (~inode.mode & (S_ISGID | S_IXGRP)) == 0;
  const bool is_allowed =
      is_owner_or_root(caller, inode) ||
      (S_ISREG(inode.mode) && !is_set_id && check_permission(caller, inode, R_OK | W_OK));
  return is_allowed ? Status() : make_error(EPERM);
}

uint32_t restrict_setgid_bit(const Credentials& caller, InodeOwner owner, uint32_t mode) {
  const bool is_kept = (mode & S_ISGID) == 0 || is_group_member(caller, owner.gid) ||
                       find_root_capability(caller, CAP_FSETID, owner).value_or(false);
  return is_kept ? mode : mode & ~S_ISGID;
}

uint32_t get_bits_cleared_by_chown(const Credentials& caller, const InodeFields& inode) {
  if (S_ISDIR(inode.mode)) {
    return 0;
  }
  const uint32_t kept_mode = (inode.mode & S_IXGRP) != 0
                                 ? inode.mode & ~S_ISGID
                                 : restrict_setgid_bit(caller, {inode.uid, inode.gid}, inode.mode);
  return inode.mode & (S_ISUID | ~kept_mode);
}

uint32_t get_bits_cleared_by_write(const Credentials& caller, const InodeFields& inode) {
  const uint32_t bits = get_bits_cleared_by_chown(caller, inode);
  return bits != 0 && find_root_capability(caller, CAP_FSETID).value_or(false) ? 0 : bits;
}

}  // namespace tandemfs
