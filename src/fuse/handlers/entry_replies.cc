#include "fuse/handlers/entry_replies.h"

#include "fuse/protocol/conversions.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {

NodeTable::Reuse select_node_reuse(const Attributes& file, bool is_lookup) {
  return S_ISFIFO(file.mode) || S_ISSOCK(file.mode) || (is_lookup && S_ISREG(file.mode))
             ? NodeTable::Reuse::kOldestOfInode
             : NodeTable::Reuse::kSameEntry;
}

fuse_entry_out add_entry(MountContext& context, EntryName entry, const Attributes& attributes) {
  return add_entry(context, entry, attributes, select_node_reuse(attributes, /*is_lookup=*/false));
}

fuse_entry_out add_entry(MountContext& context, EntryName entry, const Attributes& attributes,
                         NodeTable::Reuse reuse) {
  fuse_entry_out reply{.nodeid = context.nodes.add_lookup(entry, attributes.id, reuse).id,
                       .attr = convert_to_fuse_attributes(attributes)};
  // A lookup returns no link count for a directory, and the kernel takes 0 for a removed inode.
  // stat does not show this value: with timeout 0 it always sends GETATTR.
  reply.attr.nlink =
      context.nodes.get_kernel_link_count(reply.nodeid, std::max(attributes.link_count, 1U));
  if (const KernelNode& node = context.nodes.get_node(reply.nodeid); node.lookup_count == 1) {
    node.permissions.mark_new();
    node.link_count_history.mark_new();
  }
  context.kernel_sizes.record_reply(reply.nodeid, attributes);
  if (attributes.id.is_directory) {
    context.move_follower.watch_node(context.nodes.get_node(reply.nodeid));
  }
  context.invalidator.enforce_node_limit();
  return reply;
}

void reply_with_entry(MountContext& context, Request& request, const fuse_entry_out& reply) {
  const pid_t thread_id = request.get_thread_id();
  if (!S_ISDIR(reply.attr.mode)) {
    context.nodes.get_node(reply.nodeid)
        .link_count_history.record_reply(thread_id, reply.attr.nlink);
  } else if (!context.dentry_mover.is_helper(thread_id)) {
    context.dentry_mover.record_entry_reply(thread_id, reply.nodeid);
  }
  if (!request.try_reply(get_struct_bytes(reply))) {
    forget_lookups(context, reply.nodeid, 1);
  }
}

void reply_with_known_node(MountContext& context, Request& request, NodeId node,
                           const Attributes& attributes, Duration entry_timeout) {
  context.file_system.add_reference(attributes.id);
  ++context.nodes.get_node(node).lookup_count;
  context.kernel_sizes.record_reply(node, attributes);
  fuse_entry_out reply{.nodeid = node, .attr = convert_to_fuse_attributes(attributes)};
  reply.attr.nlink = context.nodes.get_kernel_link_count(node, attributes.link_count);
  reply.entry_valid = entry_timeout / std::chrono::seconds(1);
  reply.entry_valid_nsec = (entry_timeout % std::chrono::seconds(1)).count();
  reply_with_entry(context, request, reply);
}

void forget_lookups(MountContext& context, NodeId node, uint64_t count) {
  if (node != kRootNodeId && (node & kControlNodeBit) == 0) {
    const InodeId inode = context.get_inode(node);
    context.nodes.forget_lookups(node, count);
    context.move_follower.record_forget(inode);
    context.file_system.drop_references(inode, count);
  }
}

}  // namespace tandemfs
