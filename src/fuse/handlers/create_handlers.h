#pragma once

// CREATE, MKNOD, MKDIR, SYMLINK and LINK, which add a name.

#include "fuse/handlers/context.h"

namespace tandemfs {

Task<Status> create_and_open(MountContext& context, Request& request);
// For a CREATE whose lookup has created `inode`; see restarted_create.h.
Task<Status> open_created_file(MountContext& context, Request& request,
                               std::shared_ptr<const InodeId> inode);
Task<Status> make_special_file(MountContext& context, Request& request);
Task<Status> make_directory(MountContext& context, Request& request);
Task<Status> make_symbolic_link(MountContext& context, Request& request);
Task<Status> link_inode(MountContext& context, Request& request);

}  // namespace tandemfs
