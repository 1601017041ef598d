#pragma once

// Reads and writes the extended attributes of an inode, whose lock covers their pages.

#include "format/xattr_page.h"
#include "fs/inode/inode.h"

namespace tandemfs {

Result<Xattrs> load_xattrs(Transaction& transaction, const Inode& inode);

// Sets Inode::access_acl and Inode::default_acl from the inode's `xattrs`.
void extract_acls(Inode& inode, const Xattrs& xattrs);

// Replaces all attributes, and leaves storing the inode to the caller. Fails with ENOSPC above
// kMaxXattrBytes. Allocates only if the attributes grow.
Status store_xattrs(Transaction& transaction, Inode& inode, const Xattrs& xattrs);

}  // namespace tandemfs
