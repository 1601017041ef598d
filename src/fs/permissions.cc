#include "fs/permissions.h"

#include <unistd.h>

namespace tandemfs {

bool is_group_member(const Credentials& caller, uint32_t gid) {
  return caller.gid == gid ||
         (caller.has_supplementary_group && caller.has_supplementary_group(gid));
}

bool is_owner_or_root(const Credentials& caller, const InodeFields& inode) {
  return caller.uid == 0 || caller.uid == inode.uid;
}

Status check_permission(const Credentials& caller, const InodeFields& inode, int mask) {
  const auto allows = [&](int shift) { return (mask & ~(inode.mode >> shift) & 07) == 0; };
  bool is_allowed = allows(0);
  if (caller.uid == 0) {
    is_allowed = (mask & X_OK) == 0 || S_ISDIR(inode.mode) || (inode.mode & 0111) != 0;
  } else if (caller.uid == inode.uid) {
    is_allowed = allows(6);
  } else if (allows(3) != allows(0) && is_group_member(caller, inode.gid)) {
    is_allowed = allows(3);
  }
  return is_allowed ? Status() : make_error(EACCES);
}

Status check_removal_permission(const Credentials& caller, const InodeFields& directory,
                                const InodeFields& victim) {
  TRY(check_permission(caller, directory, W_OK | X_OK));
  if ((directory.mode & S_ISVTX) != 0 && !is_owner_or_root(caller, victim) &&
      caller.uid != directory.uid) {
    return make_error(EPERM);
  }
  return {};
}

uint32_t clear_privilege_bits(uint32_t mode) {
  return mode & ~((mode & S_IXGRP) != 0 ? S_ISUID | S_ISGID : S_ISUID);
}

}  // namespace tandemfs
