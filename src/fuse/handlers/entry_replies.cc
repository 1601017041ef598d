#include "fuse/handlers/entry_replies.h"

#include "fuse/handlers/request.h"
#include "fuse/protocol/conversions.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {

NodeTable::Reuse select_node_reuse(const Attributes& file, bool is_lookup) {
  return S_ISFIFO(file.mode) || S_ISSOCK(file.mode) || (is_lookup && S_ISREG(file.mode))
             ? NodeTable::Reuse::kOldestOfInode
             : NodeTable::Reuse::kSameEntry;
}

fuse_entry_param add_entry(MountContext& context, EntryName entry, const Attributes& attributes) {
  return add_entry(context, entry, attributes, select_node_reuse(attributes, /*is_lookup=*/false));
}

fuse_entry_param add_entry(MountContext& context, EntryName entry, const Attributes& attributes,
                           NodeTable::Reuse reuse) {
  fuse_entry_param parameters{.ino = context.nodes.add_lookup(entry, attributes.id, reuse).id,
                              .attr = convert_to_stat(attributes),
                              .attr_timeout = kNoCaching,
                              .entry_timeout = kNoCaching};
  // A lookup returns no link count for a directory, and the kernel takes 0 for a removed inode.
  // stat does not show this value: with timeout 0 it always sends GETATTR.
  parameters.attr.st_nlink =
      context.nodes.get_kernel_link_count(parameters.ino, std::max(attributes.link_count, 1U));
  if (const KernelNode& node = context.nodes.get_node(parameters.ino); node.lookup_count == 1) {
    node.permissions.mark_new();
    node.link_count_history.mark_new();
  }
  context.kernel_sizes.record_reply(parameters.ino, attributes);
  if (attributes.id.is_directory) {
    context.move_follower.watch_node(context.nodes.get_node(parameters.ino));
  }
  context.invalidator.enforce_node_limit();
  return parameters;
}

void reply_with_entry(MountContext& context, fuse_req_t request,
                      const fuse_entry_param& parameters) {
  const pid_t thread_id = get_thread_id(request);
  if (!S_ISDIR(parameters.attr.st_mode)) {
    context.nodes.get_node(parameters.ino)
        .link_count_history.record_reply(thread_id, parameters.attr.st_nlink);
  } else if (!context.dentry_mover.is_helper(thread_id)) {
    context.dentry_mover.record_entry_reply(thread_id, parameters.ino);
  }
  if (fuse_reply_entry(request, &parameters) != 0) {
    forget_lookups(context, parameters.ino, 1);
  }
}

void reply_with_known_node(MountContext& context, fuse_req_t request, NodeId node,
                           const Attributes& attributes) {
  context.file_system.add_reference(attributes.id);
  ++context.nodes.get_node(node).lookup_count;
  context.kernel_sizes.record_reply(node, attributes);
  fuse_entry_param parameters{.ino = node, .attr = convert_to_stat(attributes)};
  parameters.attr.st_nlink = context.nodes.get_kernel_link_count(node, attributes.link_count);
  reply_with_entry(context, request, parameters);
}

void forget_lookups(MountContext& context, NodeId node, uint64_t count) {
  if (node != kRootNodeId && (node & kControlNodeBit) == 0) {
    const InodeId inode = context.get_inode(node);
    context.nodes.forget_lookups(node, count);
    context.move_follower.record_forget(inode);
    context.file_system.drop_references(inode, count);
  }
}

void add_forget_operations(fuse_lowlevel_ops& operations) {
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t count) {
    forget_lookups(get_context(request), node, count);
    fuse_reply_none(request);
  };
  operations.forget_multi = [](fuse_req_t request, size_t count, fuse_forget_data* items) {
    for (const fuse_forget_data& item : std::span(items, count)) {
      forget_lookups(get_context(request), item.ino, item.nlookup);
    }
    fuse_reply_none(request);
  };
}

}  // namespace tandemfs
