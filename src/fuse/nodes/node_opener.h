#pragma once

// Opens a kernel inode of the daemon's own mount by its file handle, which needs no name and takes
// no kernel lock.
//
// open_by_handle_at needs an open directory of the mount, and the kernel checks the root's
// permissions for that open. The node's capabilities pass the check under any mode, so its requests
// are answered without the root's cluster lock, whose holder may be stalled.

#include "fuse/nodes/mount_root.h"
#include "fuse/nodes/node_table.h"

namespace tandemfs {

// Returns the descriptor that open_node needs, or an empty one. `root_path` is an O_PATH descriptor
// of the root. Sends requests.
FileDescriptor open_root_directory(const FileDescriptor& root_path);

// Returns an O_PATH descriptor, or an empty one. Sends requests.
FileDescriptor open_by_node_id(const MountRoot& root, NodeId id);

// Returns the node of the thread's `descriptor`, which may be AT_FDCWD, or 0. Sends no request. The
// result is arbitrary for a file of another filesystem.
NodeId find_descriptor_node(pid_t thread_id, int descriptor);

// Returns the node of the parent of the directory's dentry, or 0. Sends requests.
NodeId find_dentry_parent(const MountRoot& root, NodeId directory);

// Whether a request of `thread_id` for `node` belongs to the open of the root in these functions.
bool is_opening_root(pid_t thread_id, NodeId node);

}  // namespace tandemfs
