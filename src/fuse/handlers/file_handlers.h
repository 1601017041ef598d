#pragma once

// The requests on open files: OPEN, READ, WRITE, FSYNC, RELEASE and file locks.

#include "fuse/handlers/context.h"

namespace tandemfs {

void add_file_operations(fuse_lowlevel_ops& operations);

OpenFile make_open_file(fuse_req_t request, NodeId node, const fuse_file_info& file);

// For a file that the node's previous process has opened.
void restore_open_file(MountContext& context, const HandleRecord& file);

// Answers CREATE. Returns false if the kernel did not accept the reply.
bool reply_with_created_file(MountContext& context, fuse_req_t request,
                             const fuse_entry_param& entry, int open_flags);

}  // namespace tandemfs
