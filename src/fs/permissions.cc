#include "fs/permissions.h"

#include <unistd.h>

namespace tandemfs {
namespace {

bool grants_access(uint32_t permissions, int mask) { return (mask & ~permissions & 07) == 0; }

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
        is_group_member(caller, entry.tag == ACL_GROUP ? entry.id : gid)) {
      if (is_granted) {
        return true;
      }
      is_other_allowed = false;
    }
  }
  return is_other_allowed;
}

// `File` is Inode or Attributes.
template <typename File>
Status check_file_permission(const Credentials& caller, const File& file, int mask) {
  bool is_allowed = grants_access(file.mode, mask);
  if (caller.uid == 0) {
    is_allowed = (mask & X_OK) == 0 || S_ISDIR(file.mode) || (file.mode & 0111) != 0;
  } else if (caller.uid == file.uid) {
    is_allowed = grants_access(file.mode >> 6, mask);
  } else if (!file.access_acl.empty() && (file.mode & S_IRWXG) != 0) {
    // Linux ignores an ACL whose mask is empty.
    is_allowed = is_allowed_by_acl(caller, file.access_acl, file.mode, file.gid, mask);
  } else if (grants_access(file.mode >> 3, mask) != is_allowed &&
             is_group_member(caller, file.gid)) {
    is_allowed = !is_allowed;
  }
  return is_allowed ? Status() : make_error(EACCES);
}

}  // namespace

bool is_group_member(const Credentials& caller, uint32_t gid) {
  return caller.gid == gid ||
         (caller.has_supplementary_group && caller.has_supplementary_group(gid));
}

bool is_owner_or_root(const Credentials& caller, const InodeFields& inode) {
  return caller.uid == 0 || caller.uid == inode.uid;
}

Status check_permission(const Credentials& caller, const Inode& inode, int mask) {
  return check_file_permission(caller, inode, mask);
}

Status check_permission(const Credentials& caller, const Attributes& attributes, int mask) {
  return check_file_permission(caller, attributes, mask);
}

Status check_removal_permission(const Credentials& caller, const Inode& directory,
                                const InodeFields& target) {
  TRY(check_permission(caller, directory, W_OK | X_OK));
  if ((directory.mode & S_ISVTX) != 0 && !is_owner_or_root(caller, target) &&
      caller.uid != directory.uid) {
    return make_error(EPERM);
  }
  return {};
}

Status check_link_permission(const Credentials& caller, const Inode& inode) {
  const bool is_set_id = (inode.mode & S_ISUID) != 0 || (~inode.mode & (S_ISGID | S_IXGRP)) == 0;
  const bool is_allowed =
      is_owner_or_root(caller, inode) ||
      (S_ISREG(inode.mode) && !is_set_id && check_permission(caller, inode, R_OK | W_OK));
  return is_allowed ? Status() : make_error(EPERM);
}

uint32_t restrict_setgid_bit(const Credentials& caller, uint32_t gid, uint32_t mode) {
  const bool is_kept = (mode & S_ISGID) == 0 || caller.uid == 0 || is_group_member(caller, gid);
  return is_kept ? mode : mode & ~S_ISGID;
}

uint32_t get_bits_cleared_by_chown(const Credentials& caller, const InodeFields& inode) {
  if (S_ISDIR(inode.mode)) {
    return 0;
  }
  const uint32_t kept_mode = (inode.mode & S_IXGRP) != 0
                                 ? inode.mode & ~S_ISGID
                                 : restrict_setgid_bit(caller, inode.gid, inode.mode);
  return inode.mode & (S_ISUID | ~kept_mode);
}

uint32_t get_bits_cleared_by_write(const Credentials& caller, const InodeFields& inode) {
  return caller.uid == 0 ? 0 : get_bits_cleared_by_chown(caller, inode);
}

}  // namespace tandemfs
