#include "fuse/handlers/attribute_handlers.h"

#include <climits>

#include "fs/coherence/file_locks.h"
#include "fs/data/write_buffers.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/execution_conflict.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/killed_caller.h"
#include "fuse/handlers/restarted_create.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/thread_files.h"
#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

Status reply_with_attributes(Request& request, const Attributes& attributes) {
  return request.reply_with_struct(fuse_attr_out{.attr = convert_to_fuse_attributes(attributes)});
}

Task<Status> change_attributes(MountContext& context, Request& request, NodeId node,
                               AttributeChanges changes) {
  const Credentials caller = get_credentials(request);
  Attributes attributes =
      CO_TRY(co_await context.kernel_sizes.set_attributes(caller, node, changes));
  attributes.link_count = context.nodes.get_kernel_link_count(node, attributes.link_count);
  co_return reply_with_attributes(request, attributes);
}

// Answers a SETATTR that has a size and no handle.
Task<Status> truncate_by_path(MountContext& context, Request& request, NodeId node,
                              AttributeChanges changes) {
  CO_TRY(co_await check_execution_conflict(context, node, O_WRONLY));
  const uint64_t handle = context.file_system.get_file_locks().create_handle();
  record_access(context.nodes.get_node(node), O_WRONLY, handle);
  const Status status = co_await change_attributes(context, request, node, changes);
  if (const KernelNode* remaining = context.nodes.find_node(node)) {
    remaining->access_masks.erase(handle);
  }
  co_return status;
}

Task<Status> serve_permission_helper(MountContext& context, Request& request) {
  const fuse_attr attributes =
      CO_TRY(co_await context.kernel_sizes.get_permissions().serve_helper_request(
          request.get_thread_id(), request.get_node_id()));
  co_return request.reply_with_struct(fuse_attr_out{.attr = attributes});
}

}  // namespace

HandlerResult GetattrHandler::serve_getattr(Request& request) {
  const NodeId node = request.get_node_id();
  // Discarded replies would also defeat a running update of the root's permissions.
  if (is_opening_root(request.get_thread_id(), node) &&
      context_.nodes.get_node(node).permissions.is_current()) {
    context_.kernel_sizes.get_channel().invalidate_attributes(node);
    // The kernel discards the attributes, but checks the type even so.
    return request.reply_with_struct(fuse_attr_out{.attr = {.mode = S_IFDIR}});
  }
  context_.record_attribute_request(request);
  if (context_.kernel_sizes.get_permissions().is_helper_request(request.get_thread_id(), node)) {
    return serve_permission_helper(context_, request);
  }
  // Every path walk begins with such a request.
  if (context_.get_inode(node).is_directory) {
    return run_after_stall(context_.file_system, request, get_directory_attributes(request, node));
  }
  const uint32_t flags = request.get_argument<fuse_getattr_in>().getattr_flags;
  return get_file_attributes(request, node, (flags & FUSE_GETATTR_FH) != 0);
}

Task<Status> GetattrHandler::get_directory_attributes(Request& request, NodeId node) {
  const pid_t thread_id = request.get_thread_id();
  const KernelNode& kernel_node = context_.nodes.get_node(node);
  context_.walk_barrier.leave_directory(thread_id);
  if (context_.rename_guard.has_restarted_create(thread_id)) {
    co_await inspect_permission_check(context_, get_credentials(request), node);
  }
  if (listing_barrier_.is_closed(node)) {
    co_await listing_barrier_.delay_rename(thread_id, node);
  }
  if (context_.move_follower.has_starving_walk()) {
    co_await context_.move_follower.delay_rename(thread_id);
  }
  CO_TRY(co_await moved_directories_.check_directory_node(thread_id, node));
  const bool is_confirmed_check =
      co_await context_.confirmation_selector.is_getattr_confirmed(thread_id, node);
  const Attributes attributes = CO_TRY(co_await directory_attributes_.get_attributes(
      thread_id, kernel_node.inode, context_.get_device_number(), is_confirmed_check));
  const bool is_removed = attributes.link_count == 0;
  // The request of a helper thread is no sign that a program uses the directory.
  if (is_removed && !is_own_thread(thread_id)) {
    context_.connection.record_removed_directory(node);
    context_.entry_cache.record_removed_directory(node);
  }
  // The kernel uses a cached entry only after this reply.
  if ((is_removed || context_.entry_cache.has_unlocked_entries()) && !is_own_thread(thread_id)) {
    co_await context_.entry_cache.wait_for_revocation();
  }
  CO_TRY(
      co_await context_.kernel_sizes.get_permissions().prepare_reply(thread_id, node, attributes));
  if (!context_.move_follower.has_current_parent(kernel_node, attributes)) {
    CO_TRY(co_await moved_directories_.wait_for_current_parent(thread_id, node));
  }
  co_await context_.walk_barrier.enter_directory(thread_id, node);
  co_return reply_with_attributes(request, attributes);
}

Task<Status> GetattrHandler::get_file_attributes(Request& request, NodeId node, bool has_handle) {
  const bool is_end_of_open = context_.connection.is_end_of_open(request.get_header());
  Result<Attributes> result = co_await context_.kernel_sizes.get_attributes(
      request.get_thread_id(), node, has_handle,
      is_end_of_open ? Confirmation::kInherited : Confirmation::kRequired);
  // ESTALE would make `open` create its file a second time.
  if (is_end_of_open && !result && result.error().code == ESTALE) {
    result =
        make_missing_file_attributes(*context_.connection.find_node(node), request.get_header());
  }
  Attributes attributes = CO_TRY(std::move(result));
  // stat needs the true link count, which the kernel must not cache (get_kernel_link_count). lseek
  // and the helper threads need the kernel to take the size.
  if (context_.nodes.is_shared(node) && attributes.link_count != 0) {
    if (has_handle || is_own_thread(request.get_thread_id())) {
      attributes.link_count = context_.nodes.get_kernel_link_count(node, attributes.link_count);
    } else {
      context_.kernel_sizes.get_channel().invalidate_attributes(node);
    }
  }
  co_return reply_with_attributes(request, attributes);
}

Task<Status> set_attributes(MountContext& context, Request& request) {
  const auto& arguments = request.get_argument<fuse_setattr_in>();
  const bool has_handle = (arguments.valid & FATTR_FH) != 0;
  AttributeChanges changes = convert_to_attribute_changes(arguments);
  changes.file = make_open_file(context, request, has_handle ? arguments.fh : 0);
  return changes.size && !has_handle
             ? truncate_by_path(context, request, request.get_node_id(), changes)
             : change_attributes(context, request, request.get_node_id(), changes);
}

Task<Status> read_link(MountContext& context, Request& request) {
  context.rename_guard.record_symbolic_link(request.get_thread_id());
  const Bytes target =
      CO_TRY(co_await context.file_system.read(context.get_inode(request), 0, PATH_MAX - 1));
  co_return request.reply(target);
}

Task<Status> get_statistics(MountContext& context, Request& request) {
  // fstatfs ends the buffering of its file. The next write or close reports a loss.
  std::ignore =
      co_await context.file_system.get_write_buffers().finish_file(context.get_inode(request));
  const VolumeStatistics statistics = CO_TRY(co_await context.file_system.get_statistics());
  co_return request.reply_with_struct(convert_to_fuse_statistics(statistics));
}

}  // namespace tandemfs
