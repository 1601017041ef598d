#pragma once

// The replies that give the kernel a reference to a node, and FORGET, which returns references.

#include "fuse/handlers/context.h"

namespace tandemfs {

// The kernel keeps pipes, sockets, watches and leases in its inode, and sends no request for their
// use. A regular file gets its shared node from the next lookup, and not from LINK, so that a
// delivery by link and unlink never has one.
NodeTable::Reuse select_node_reuse(const Attributes& file, bool is_lookup);

// Transfers the filesystem reference that came with `attributes` to a node. Both timeouts of the
// result are 0.
fuse_entry_out add_entry(MountContext& context, EntryName entry, const Attributes& attributes);
fuse_entry_out add_entry(MountContext& context, EntryName entry, const Attributes& attributes,
                         NodeTable::Reuse reuse);
void reply_with_entry(MountContext& context, Request& request, const fuse_entry_out& reply);
// Adds a reference of its own.
void reply_with_known_node(MountContext& context, Request& request, NodeId node,
                           const Attributes& attributes, Duration entry_timeout = {});

void forget_lookups(MountContext& context, NodeId node, uint64_t count);

}  // namespace tandemfs
