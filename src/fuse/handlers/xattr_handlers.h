#pragma once

// GETXATTR, LISTXATTR, SETXATTR and REMOVEXATTR. See journal/extended-attributes.md.

#include "fuse/handlers/context.h"

namespace tandemfs {

Task<Status> get_xattr(MountContext& context, Request& request);
Task<Status> list_xattrs(MountContext& context, Request& request);
Task<Status> set_xattr(MountContext& context, Request& request);
Task<Status> remove_xattr(MountContext& context, Request& request);

}  // namespace tandemfs
