#pragma once

// open(O_CREAT) sends LOOKUP and then CREATE, and another node can take the name in between. If the
// CREATE cannot return that file, ESTALE restarts the call. The kernel does that only once, so the
// restarted call must not lose the race again: its LOOKUP atomically finds the name or creates the
// file. It then reports the name as absent, and the CREATE that follows returns that file.
//
// A call can end without a request, and a later one with equal registers is indistinguishable from
// it. The node therefore never keeps a file that it has found. It creates one only where the kernel
// is about to send CREATE, which is right for any call.

#include "fuse/handlers/context.h"

namespace tandemfs {

// Precedes the ESTALE of a CREATE with `mode`.
Task<> record_restarted_create(MountContext& context, pid_t thread_id, EntryName entry,
                               uint32_t mode);

// These two are for a thread with RenameGuard::has_restarted_create.
// Precedes the read of the attributes for each GETATTR of a directory.
Task<> inspect_permission_check(MountContext& context, Credentials caller, NodeId node);
// For a lookup that has found `entry` absent. Returns its new result: ENOENT, also after creating
// the file, EACCES if the directory has denied the creation, or a file that has appeared meanwhile,
// with a reference.
Task<Result<Attributes>> create_for_restarted_call(MountContext& context, Credentials caller,
                                                   EntryName entry);

// Precedes the ENOENT for a LOOKUP in which the node's previous process has created `inode`.
Task<> restore_created_inode(MountContext& context, pid_t thread_id, InodeId inode);

}  // namespace tandemfs
