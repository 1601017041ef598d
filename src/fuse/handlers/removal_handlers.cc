#include "fuse/handlers/removal_handlers.h"

#include <cstdio>

#include "fuse/handlers/credentials.h"
#include "fuse/handlers/moved_directories.h"

namespace tandemfs {
namespace {

Result<RenameMode> convert_to_rename_mode(unsigned flags) {
  switch (flags) {
    case 0:
      return RenameMode::kReplace;
    case RENAME_NOREPLACE:
      return RenameMode::kNoReplace;
    case RENAME_EXCHANGE:
      return RenameMode::kExchange;
    default:
      return make_error(EINVAL);
  }
}

// Appends to `output` the directories at `entry` other than `looked_up_node`. Their dentries were
// unhashed, and stay where they are.
void exclude_other_directories(NodeTable& nodes, EntryName entry, NodeId looked_up_node,
                               std::vector<NodeId>& output) {
  for (const NodeId id : nodes.find_nodes_of_entry(entry)) {
    if (nodes.get_node(id).inode.is_directory && id != looked_up_node) {
      nodes.supersede_node(id);
      output.push_back(id);
    }
  }
}

// For an entry that the kernel has found without a lookup. Returns the directory that the latest
// lookup has found, or 0. The kernel has unhashed the dentries of all earlier ones.
NodeId find_cached_directory(const NodeTable& nodes, EntryName entry) {
  for (const NodeId id : nodes.find_nodes_of_entry(entry)) {
    if (const KernelNode& node = nodes.get_node(id);
        node.inode.is_directory && !node.is_superseded) {
      return id;
    }
  }
  return 0;
}

// Precedes the reply to an UNLINK or RENAME that has removed `entry`. The kernel decrements the
// link count of the node that it has looked up, which is unknown if `looked_up_node` is 0.
Task<> protect_link_counts(MountContext& context, pid_t thread_id, EntryName entry,
                           NodeId looked_up_node) {
  const NodeIds ids =
      looked_up_node != 0 ? NodeIds{looked_up_node} : context.nodes.find_nodes_of_entry(entry);
  for (const NodeId id : ids) {
    if (const KernelNode* node = context.nodes.find_node(id);
        node != nullptr && !node->inode.is_directory && !context.nodes.is_shared(id)) {
      co_await context.kernel_sizes.get_permissions().prepare_removal_reply(thread_id, id);
    }
  }
}

Task<bool> is_linked_directory(FileSystem& file_system, const KernelNode* node) {
  if (node == nullptr || !node->inode.is_directory) {
    co_return false;
  }
  const Result<Attributes> attributes = co_await file_system.get_inode_fields(node->inode);
  co_return attributes && attributes->link_count != 0;
}

// After a successful RMDIR or RENAME, the kernel treats the directory `removed_node` that it looked
// up as removed, whichever inode had the name. If that directory has moved, this function therefore
// changes nothing, and fails with ESTALE if `may_restart` is set, and otherwise with EBUSY.
// That does not concern a node without a name (MovedDirectories::needs_private_node).
// `change` takes the inode that must have the name.
template <typename Change>
std::invoke_result_t<Change&, InodeId> remove_looked_up_name(FileSystem& file_system,
                                                             const NodeTable& nodes,
                                                             NodeId removed_node, bool may_restart,
                                                             Change change) {
  if (const KernelNode* node = nodes.find_node(removed_node);
      node != nullptr && node->inode.is_directory && node->parent != 0) {
    auto result = co_await change(node->inode);
    if (result || result.error().code != ESTALE) {
      co_return result;
    }
    if (co_await is_linked_directory(file_system, nodes.find_node(removed_node))) {
      co_return make_error(may_restart ? ESTALE : EBUSY);
    }
  }
  co_return co_await change(std::nullopt);
}

// Sets KernelNode::is_changing_name of the nodes of an entry during its lifetime.
class NameChange : boost::noncopyable {
 public:
  NameChange(const NodeTable& nodes, EntryName entry)
      : nodes_(nodes), ids_(nodes.find_nodes_of_entry(entry)) {
    mark_nodes(true);
  }
  ~NameChange() { mark_nodes(false); }

 private:
  void mark_nodes(bool is_changing) {
    for (const NodeId id : ids_) {
      if (const KernelNode* node = nodes_.find_node(id)) {
        node->is_changing_name = is_changing;
      }
    }
  }

  const NodeTable& nodes_;
  NodeIds ids_;
};

// Follows ENOENT for a removal or rename, after which Linux 6.12 unhashes the dentry and 6.1 does
// not. For a file, the FORGET that follows an unhashing shows the difference.
void record_missing_entry(MountContext& context, EntryName entry) {
  if (const NodeId id = context.nodes.find_hashed_directory(entry); id != 0) {
    context.move_follower.record_invalidation(id);
    context.nodes.mark_unhashed(entry);
  }
}

// `directory` is the node that RMDIR has looked up, or 0.
Status finish_removal(MountContext& context, Request& request, EntryName entry, NodeId directory,
                      Status status) {
  if (status) {
    std::vector<NodeId> excluded;
    exclude_other_directories(context.nodes, entry, directory, excluded);
    context.nodes.remove_entry(entry, excluded);
    return request.reply();
  }
  if (status.error().code == ENOENT) {
    record_missing_entry(context, entry);
  }
  return status;
}

Task<Status> remove_directory(MountContext& context, Request& request, EntryName entry,
                              NodeId looked_up_node, bool may_restart) {
  const NameChange change(context.nodes, entry);
  const Credentials caller = get_credentials(request);
  const NodeId node =
      looked_up_node != 0 ? looked_up_node : find_cached_directory(context.nodes, entry);
  const KernelNode* const removed = context.nodes.find_node(node);
  const InodeId directory = removed != nullptr ? removed->inode : InodeId();
  const auto remove = [&](std::optional<InodeId> expected_inode) {
    return context.file_system.remove_directory(caller, context.get_inode(entry.parent), entry.name,
                                                expected_inode);
  };
  Status status;
  if (!request.is_committed) {
    status = co_await remove_looked_up_name(context.file_system, context.nodes, node, may_restart,
                                            remove);
  }
  if (status) {
    co_await context.move_follower.announce_move(directory);
  } else if (status.error().code == ESTALE) {
    context.rename_guard.record_restart(request.get_thread_id());
  }
  co_return finish_removal(context, request, entry, node, status);
}

Task<Result<RenameResult>> rename_on_volume(MountContext& context, Request& request,
                                            EntryName source, EntryName target, RenameMode mode,
                                            std::optional<InodeId> expected_target) {
  const InodeId source_directory = context.get_inode(source.parent);
  const InodeId target_directory = context.get_inode(target.parent);
  const Credentials caller = get_credentials(
      request, {source_directory, target_directory, context.nodes.find_inode(source),
                context.nodes.find_inode(target)});
  const bool is_move = source.parent != target.parent;
  if (is_move) {
    context.rename_guard.set_move_in_progress(true);
  }
  Result<RenameResult> result;
  if (request.is_committed) {
    result = {context.nodes.find_inode(source), context.nodes.find_inode(target)};
  } else {
    result =
        co_await context.file_system.rename(caller, source_directory, source.name, target_directory,
                                            target.name, mode, expected_target);
  }
  if (result) {
    co_await context.move_follower.announce_move(result->source);
    co_await context.move_follower.announce_move(result->target.value_or(InodeId()));
  }
  if (is_move) {
    context.rename_guard.set_move_in_progress(false);
  }
  co_return result;
}

// Directly precedes the reply to a RENAME that moves the dentry of `id`.
void record_new_parent(MountContext& context, const Request& request, NodeId id, NodeId new_parent,
                       NodeId old_parent) {
  context.nodes.set_dentry_parent(id, new_parent);
  if (const KernelNode* node = context.nodes.find_node(id);
      node != nullptr && node->inode.is_directory && new_parent != old_parent) {
    context.move_follower.record_local_move(id, request.get_thread_id());
  }
}

Task<Status> rename_entry(MountContext& context, Request& request, EntryName source,
                          EntryName target, unsigned flags, RenameGuard::RenameLookups lookups,
                          bool may_restart) {
  const RenameMode mode = CO_TRY(convert_to_rename_mode(flags));
  const NameChange source_change(context.nodes, source);
  const NameChange target_change(context.nodes, target);
  const bool has_lookups = lookups.source != 0;
  if (!has_lookups) {
    lookups = {find_cached_directory(context.nodes, source),
               mode == RenameMode::kExchange ? find_cached_directory(context.nodes, target)
                                             : context.nodes.find_hashed_directory(target)};
  }
  const auto rename = [&](std::optional<InodeId> expected_target) {
    return rename_on_volume(context, request, source, target, mode, expected_target);
  };
  const Result<RenameResult> result = co_await remove_looked_up_name(
      context.file_system, context.nodes, mode == RenameMode::kExchange ? 0 : lookups.target,
      may_restart, rename);
  if (!result) {
    if (result.error().code == ENOENT) {
      record_missing_entry(context, source);
      record_missing_entry(context, target);
    } else if (result.error().code == ESTALE) {
      context.rename_guard.record_restart(request.get_thread_id(), target.parent);
    }
    co_return tl::unexpected(result.error());
  }
  if (mode == RenameMode::kReplace && (lookups.target != 0 || !has_lookups)) {
    co_await protect_link_counts(context, request.get_thread_id(), target, lookups.target);
  }
  std::vector<NodeId> excluded;
  exclude_other_directories(context.nodes, source, lookups.source, excluded);
  exclude_other_directories(context.nodes, target, lookups.target, excluded);
  const auto start_time = NodeTable::Clock::now();
  // The kernel moves the dentries that it looked up, even if the rename found other inodes. The
  // next lookup then returns another node ID, which replaces the dentry.
  if (mode == RenameMode::kExchange) {
    context.nodes.exchange_entries(source, target, excluded);
    record_new_parent(context, request, lookups.target, source.parent, target.parent);
  } else {
    context.nodes.move_entry(source, target, excluded);
  }
  record_new_parent(context, request, lookups.source, target.parent, source.parent);
  context.nodes.record_renaming_thread(request.get_thread_id(), start_time);
  co_return request.reply();
}

// A restarted call uses no cached entry. Without a `looked_up_node`, the restart that RenameGuard
// knows of was therefore that of an earlier call.
bool may_restart_call(const MountContext& context, pid_t thread_id, NodeId looked_up_node) {
  return !context.rename_guard.is_restarted(thread_id) || looked_up_node == 0;
}

HandlerResult start_rename(MountContext& context, Request& request, EntryName source,
                           EntryName target, unsigned flags) {
  const pid_t thread_id = request.get_thread_id();
  if (context.dentry_mover.is_helper(thread_id)) {
    context.dentry_mover.record_rename(source, target);
    return request.reply();
  }
  const auto lookups = context.rename_guard.get_rename_lookups(thread_id, source, target);
  Task<Status> handler = rename_entry(context, request, source, target, flags, lookups,
                                      may_restart_call(context, thread_id, lookups.source));
  if (std::ranges::any_of(std::array{source, target}, [&](EntryName entry) {
        return context.nodes.find_hashed_directory(entry) != 0 &&
               has_mount_below(context, thread_id, entry);
      })) {
    handler = context.walk_barrier.run_rename(thread_id, {source.parent, target.parent},
                                              std::move(handler));
  }
  if (!lookups.has_regular_files) {
    handler = context.move_follower.run_local_change(std::move(handler));
  }
  context.record_end_of_walk(request);
  return handler;
}

}  // namespace

Task<Status> unlink_file(MountContext& context, Request& request) {
  const EntryName entry{request.get_node_id(), request.get_name()};
  const NodeId node = context.rename_guard.find_looked_up_node(request.get_thread_id(), entry);
  context.record_end_of_walk(request);
  const Credentials caller = get_credentials(request);
  Status status;
  if (!request.is_committed) {
    status =
        co_await context.file_system.unlink(caller, context.get_inode(entry.parent), entry.name);
  }
  if (status) {
    co_await protect_link_counts(context, request.get_thread_id(), entry, node);
  }
  co_return finish_removal(context, request, entry, 0, status);
}

Task<Status> serve_rmdir(MountContext& context, Request& request) {
  const EntryName entry{request.get_node_id(), request.get_name()};
  const NodeId node = context.rename_guard.find_looked_up_node(request.get_thread_id(), entry);
  const bool may_restart = may_restart_call(context, request.get_thread_id(), node);
  context.record_end_of_walk(request);
  return context.move_follower.run_local_change(
      remove_directory(context, request, entry, node, may_restart));
}

HandlerResult serve_rename(MountContext& context, Request& request) {
  const auto start = [&]<typename Argument>(const Argument& arguments, unsigned flags) {
    return start_rename(context, request, {request.get_node_id(), request.get_name<Argument>()},
                        {arguments.newdir, request.get_second_name<Argument>()}, flags);
  };
  if (request.get_opcode() == FUSE_RENAME) {
    return start(request.get_argument<fuse_rename_in>(), 0);
  }
  const auto& arguments = request.get_argument<fuse_rename2_in>();
  return start(arguments, arguments.flags);
}

}  // namespace tandemfs
