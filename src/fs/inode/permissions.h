#pragma once

// POSIX permission rules, with access ACLs. A rule that only repeats a check of the kernel gives
// user 0 every privilege. The others require the capability.

#include <linux/capability.h>

#include "fs/inode/inode.h"

namespace tandemfs {

// Whether the caller is user 0 and has `capability`. Returns nullopt if that is unknown.
std::optional<bool> find_root_capability(const Credentials& caller, int capability,
                                         std::optional<InodeOwner> owner = std::nullopt);

// Unknown groups count as membership only if the kernel has applied the rule that calls this.
bool is_group_member(const Credentials& caller, uint32_t gid);
bool is_owner_or_root(const Credentials& caller, const InodeFields& inode);

// `mask` combines R_OK, W_OK and X_OK. Fails with EACCES.
Status check_permission(const Credentials& caller, const Inode& inode, int mask);

// Whether the caller may remove or replace an entry of `directory` that refers to `target`.
Status check_removal_permission(const Credentials& caller, const Inode& directory,
                                const Inode& target);

// Whether O_CREAT may open the existing `file`, by the rule of Linux's fs.protected_regular. Fails
// with EACCES.
Status check_sticky_open_permission(const Credentials& caller, const InodeFields& directory,
                                    const InodeFields& file);

// Whether the caller may add a link to `inode`, by the rule of Linux's fs.protected_hardlinks.
// Fails with EPERM.
Status check_link_permission(const Credentials& caller, const Inode& inode);

// Returns `mode`, without the set-group-ID bit unless the caller may set that for `gid`.
uint32_t restrict_setgid_bit(const Credentials& caller, InodeOwner owner, uint32_t mode);

// The set-ID bits that a file loses when `caller` changes its owner or group.
uint32_t get_bits_cleared_by_chown(const Credentials& caller, const InodeFields& inode);
// The set-ID bits that a file loses when `caller` changes its content.
uint32_t get_bits_cleared_by_write(const Credentials& caller, const InodeFields& inode);

}  // namespace tandemfs
