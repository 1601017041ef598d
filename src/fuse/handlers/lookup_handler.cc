#include "fuse/handlers/lookup_handler.h"

#include "fuse/handlers/credentials.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/restarted_create.h"

namespace tandemfs {
namespace {

// The kernel may discard the attributes of a lookup and still use its node. It must therefore have
// the raised link count before it can remove a second name of that node.
Task<Status> prepare_shared_node(MountContext& context, pid_t thread_id, EntryName entry,
                                 const Attributes& attributes) {
  // The kernel can forget the oldest node during the wait.
  for (NodeId prepared_id = 0;;) {
    const KernelNode* const node =
        context.nodes.find_node(entry, attributes.id, NodeTable::Reuse::kOldestOfInode);
    if (node == nullptr || node->id == prepared_id || node->get_entry_name() == entry) {
      co_return {};
    }
    prepared_id = node->id;
    node->permissions.raise_link_count();
    CO_TRY(co_await context.kernel_sizes.get_permissions().prepare_reply(thread_id, prepared_id,
                                                                         attributes));
  }
}

// Every error is EINTR, which unhashes no dentry.
Task<Status> look_up_for_entry_cache(MountContext& context, Request& request, EntryName entry) {
  co_await context.entry_cache.wait_for_callers(entry);
  const Credentials root_credentials;
  const Result<Attributes> attributes = co_await context.file_system.lookup(
      root_credentials, context.get_inode(entry.parent), entry.name);
  if (!attributes) {
    co_return make_error(EINTR);
  }
  const auto grant = context.entry_cache.grant_timeout(entry, *attributes);
  if (grant) {
    reply_with_known_node(context, request, grant->first, *attributes, grant->second);
  }
  context.file_system.drop_references(attributes->id, 1);
  co_return grant ? Status() : tl::unexpected(grant.error());
}

}  // namespace

Task<Status> LookupHandler::serve_lookup(Request& request) {
  const pid_t thread_id = request.get_thread_id();
  const EntryName entry{request.get_node_id(), request.get_name()};
  context_.confirmation_selector.record_lookup(thread_id, entry.parent);
  Credentials caller = get_credentials(request);
  const auto start_time = NodeTable::Clock::now();
  const Status status = co_await look_up_entry(request, caller, entry, start_time);
  context_.walk_barrier.leave_directory(thread_id);
  if (!status && status.error().code != EINTR) {
    if (!context_.dentry_mover.is_helper(thread_id)) {
      moved_directories_.record_lookup_result(thread_id, entry, {}, start_time);
    }
    context_.nodes.mark_unhashed(entry);
  }
  co_return status;
}

Task<Status> LookupHandler::look_up_entry(Request& request, Credentials& caller, EntryName entry,
                                          NodeTable::Clock::time_point start_time) {
  const pid_t thread_id = request.get_thread_id();
  if (context_.dentry_mover.is_helper(thread_id)) {
    co_return co_await moved_directories_.look_up_for_mover(request, entry);
  }
  if (context_.entry_cache.is_helper(thread_id)) {
    co_return co_await look_up_for_entry_cache(context_, request, entry);
  }
  CO_TRY(context_.rename_guard.begin_lookup(thread_id, entry));
  caller.is_renaming = context_.rename_guard.is_rename_target(thread_id);
  const NodeId hashed_directory = context_.nodes.find_hashed_directory(entry);
  Result<Attributes> attributes = co_await context_.file_system.lookup(
      caller, context_.get_inode(entry.parent), entry.name, Confirmation::kInherited);
  if (!attributes && attributes.error().code == ENOENT &&
      context_.rename_guard.has_restarted_create(thread_id)) {
    attributes = co_await create_for_restarted_call(context_, caller, entry);
  }
  if (!attributes) {
    CO_TRY(co_await context_.rename_guard.check_lookup(thread_id, std::nullopt));
    const int error = attributes.error().code;
    ReadyOrTask<bool> reply =
        error == ENOENT ? moved_directories_.defer_lookup_error(request, entry)
                        : moved_directories_.keep_refused_directory(request, entry, error);
    if (co_await reply) {
      co_return {};
    }
    co_return tl::unexpected(attributes.error());
  }
  if (co_await moved_directories_.defer_restart(request, entry, attributes->id, hashed_directory)) {
    context_.file_system.drop_references(attributes->id, 1);
    co_return {};
  }
  const Status status = co_await reply_to_lookup(request, entry, *attributes, start_time);
  if (!status) {
    context_.file_system.drop_references(attributes->id, 1);
  }
  co_return status;
}

Task<Status> LookupHandler::reply_to_lookup(Request& request, EntryName entry,
                                            const Attributes& attributes,
                                            NodeTable::Clock::time_point start_time) {
  const pid_t thread_id = request.get_thread_id();
  NodeTable::Reuse reuse = select_node_reuse(attributes, /*is_lookup=*/true);
  if (const KernelNode* node = context_.nodes.find_node(entry, attributes.id, reuse)) {
    CO_TRY(co_await context_.kernel_sizes.get_permissions().prepare_reply(thread_id, node->id,
                                                                          attributes));
  }
  if (const NodeId id = co_await context_.rename_guard.find_repeated_node(thread_id, attributes.id);
      id != 0 && context_.nodes.find_node(id) != nullptr) {
    const Attributes repeated =
        CO_TRY(co_await context_.file_system.get_inode_fields(context_.get_inode(id)));
    if (context_.nodes.find_node(id) != nullptr) {
      context_.file_system.drop_references(attributes.id, 1);
      // The guard takes a change time for proof that the inode had this name until then.
      Attributes looked_up = repeated;
      looked_up.change_time_ns = attributes.id == repeated.id ? attributes.change_time_ns : 0;
      context_.rename_guard.record_reply(thread_id, id, looked_up);
      reply_with_known_node(context_, request, id, repeated);
      co_return {};
    }
  }
  CO_TRY(co_await context_.rename_guard.check_lookup(thread_id, attributes.id));
  if (attributes.id.is_directory) {
    if (co_await moved_directories_.needs_private_node(thread_id, entry)) {
      moved_directories_.record_lookup_result(thread_id, entry, {}, start_time);
      const fuse_entry_out reply = add_entry(context_, entry, attributes, NodeTable::Reuse::kNone);
      context_.nodes.remove_name(reply.nodeid);
      context_.rename_guard.record_reply(thread_id, reply.nodeid, attributes);
      reply_with_entry(context_, request, reply);
      co_return {};
    }
    if (const NodeId id =
            co_await moved_directories_.find_moved_primary_node(thread_id, entry, attributes.id);
        id != 0) {
      context_.rename_guard.record_reply(thread_id, id, attributes);
      reply_with_known_node(context_, request, id, attributes);
      context_.file_system.drop_references(attributes.id, 1);
      co_return {};
    }
    if (context_.rename_guard.is_restarted(thread_id)) {
      co_await context_.rename_guard.repeat_ancestry_check(thread_id, attributes.id);
    }
  }
  if (reuse == NodeTable::Reuse::kOldestOfInode) {
    if (co_await context_.rename_guard.may_be_moved_source(thread_id, entry, attributes.id)) {
      reuse = NodeTable::Reuse::kNone;
    } else {
      CO_TRY(co_await prepare_shared_node(context_, thread_id, entry, attributes));
    }
  }
  moved_directories_.record_lookup_result(thread_id, entry, attributes.id, start_time);
  const fuse_entry_out reply = add_entry(context_, entry, attributes, reuse);
  context_.rename_guard.record_reply(thread_id, reply.nodeid, attributes);
  reply_with_entry(context_, request, reply);
  if (attributes.id.is_directory) {
    context_.entry_cache.count_lookup(thread_id, reply.nodeid);
  }
  co_return {};
}

}  // namespace tandemfs
