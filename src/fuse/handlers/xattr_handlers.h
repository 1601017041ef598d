#pragma once

// GETXATTR, LISTXATTR, SETXATTR and REMOVEXATTR. The mount does not negotiate FUSE_POSIX_ACL,
// which would turn on default_permissions; the kernel then passes ACLs on like other attributes,
// and neither caches nor evaluates them. See journal/extended-attributes.md.

#include <fuse_lowlevel.h>

namespace tandemfs {

void add_xattr_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
