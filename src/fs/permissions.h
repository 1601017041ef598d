#pragma once

// POSIX permission rules. User 0 has every privilege.

#include "fs/inode.h"

namespace tandemfs {

bool is_group_member(const Credentials& caller, uint32_t gid);
bool is_owner_or_root(const Credentials& caller, const InodeFields& inode);

// `mask` combines R_OK, W_OK and X_OK. Fails with EACCES.
Status check_permission(const Credentials& caller, const InodeFields& inode, int mask);

// Whether the caller may remove or replace an entry of `directory` that refers to `victim`.
Status check_removal_permission(const Credentials& caller, const InodeFields& directory,
                                const InodeFields& victim);

// Returns the mode of a regular file after a change of its content or owner.
uint32_t clear_privilege_bits(uint32_t mode);

}  // namespace tandemfs
