#pragma once

// The requests on open files: OPEN, READ, WRITE, FSYNC and RELEASE.

#include "fuse/handlers/context.h"

namespace tandemfs {

Task<Status> open_file(MountContext& context, Request& request);
Task<Status> read_file(MountContext& context, Request& request);
Task<Status> write_file(MountContext& context, Request& request);
Task<Status> sync_inode(MountContext& context, Request& request);
HandlerResult release_file(MountContext& context, Request& request);

OpenFile make_open_file(const MountContext& context, const Request& request, uint64_t handle,
                        uint64_t lock_owner = 0);

// For a file that the node's previous process has opened.
void restore_open_file(MountContext& context, const HandleRecord& file);
// Gives `node` and its open files the new and empty `inode`. No request may be using the node.
void replace_created_inode(MountContext& context, NodeId node, InodeId inode);
// Answers OPEN without reading the inode.
void reply_with_empty_file(MountContext& context, Request& request);
// For a file that the volume lacks, although the kernel has got it in a reply to `creator`.
Attributes make_missing_file_attributes(const NodeRecord& node, const fuse_in_header& creator);

// The body of the reply to CREATE.
struct CreateReply {
  fuse_entry_out entry;
  fuse_open_out file;
};

// Answers CREATE. Returns false if the kernel did not accept the reply.
bool reply_with_created_file(MountContext& context, Request& request, const fuse_entry_out& entry,
                             int open_flags);

}  // namespace tandemfs
