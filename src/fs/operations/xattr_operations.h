#pragma once

// The transaction bodies of the operations on extended attributes, ACLs included, and what other
// operations do to them. FileSystem documents their behavior.

#include "fs/inode/xattr_store.h"

namespace tandemfs {

inline constexpr std::string_view kCapabilityName = "security.capability";

Result<std::string> get_inode_xattr(Transaction& transaction, const Credentials& caller, InodeId id,
                                    std::string_view name);

Result<std::vector<std::string>> list_inode_xattrs(Transaction& transaction,
                                                   const Credentials& caller, InodeId id);

Status set_inode_xattr(Transaction& transaction, const Credentials& caller, InodeId id,
                       std::string_view name, std::optional<std::string_view> value, int flags);

// Restricts the `mode` of a new inode by the default ACL of `parent`, or else by the caller's
// umask. Returns the ACLs that the inode inherits.
Xattrs inherit_acls(const Credentials& caller, const Inode& parent, uint32_t& mode);

// Removes the file capabilities, as a change of the content or owner must. Leaves storing the inode
// to the caller.
Status remove_capabilities(Transaction& transaction, Inode& inode);

}  // namespace tandemfs
