#include "fuse/handlers/attribute_handlers.h"

#include <climits>

#include "fs/coherence/file_locks.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/execution_conflict.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/killed_caller.h"
#include "fuse/handlers/request.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/thread_files.h"
#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

Status reply_with_attributes(fuse_req_t request, const Attributes& attributes) {
  const struct stat converted = convert_to_stat(attributes);
  fuse_reply_attr(request, &converted, kNoCaching);
  return {};
}

Task<Status> set_attributes(MountContext& context, fuse_req_t request, NodeId node,
                            AttributeChanges changes) {
  const Credentials caller = get_credentials(request);
  Attributes attributes =
      CO_TRY(co_await context.kernel_sizes.set_attributes(caller, node, changes));
  attributes.link_count = context.nodes.get_kernel_link_count(node, attributes.link_count);
  co_return reply_with_attributes(request, attributes);
}

// Answers a SETATTR that has a size and no handle.
Task<Status> truncate_by_path(MountContext& context, fuse_req_t request, NodeId node,
                              AttributeChanges changes) {
  CO_TRY(co_await check_execution_conflict(context, node, O_WRONLY));
  const uint64_t handle = context.file_system.get_file_locks().create_handle();
  record_access(context.nodes.get_node(node), O_WRONLY, handle);
  const Status status = co_await set_attributes(context, request, node, changes);
  if (const KernelNode* remaining = context.nodes.find_node(node)) {
    remaining->access_masks.erase(handle);
  }
  co_return status;
}

Task<Status> read_link(MountContext& context, fuse_req_t request, NodeId node) {
  const Bytes target =
      CO_TRY(co_await context.file_system.read(context.get_inode(node), 0, PATH_MAX - 1));
  fuse_reply_buf(request, reinterpret_cast<const char*>(target.data()), target.size());
  co_return {};
}

Task<Status> get_statistics(MountContext& context, fuse_req_t request) {
  const VolumeStatistics statistics = CO_TRY(co_await context.file_system.get_statistics());
  const struct statvfs converted = convert_to_statvfs(statistics);
  fuse_reply_statfs(request, &converted);
  co_return {};
}

}  // namespace

void GetattrHandler::start_getattr(fuse_req_t request, NodeId node, bool has_handle) {
  // Discarded replies would also defeat a running update of the root's permissions.
  if (is_opening_root(get_thread_id(request), node) &&
      context_.nodes.get_node(node).permissions.is_current()) {
    context_.kernel_sizes.get_channel().discard_root_attributes(request);
    return;
  }
  if (KernelPermissions& permissions = context_.kernel_sizes.get_permissions();
      permissions.is_helper_request(get_thread_id(request), node)) {
    start_attribute_request(context_, request, node,
                            permissions.serve_helper_request(request, node));
    return;
  }
  Task<Status> handler = get_attributes(request, node, has_handle);
  // Every path walk begins with such a request.
  if (context_.get_inode(node).is_directory) {
    handler = run_after_stall(request, std::move(handler));
  }
  start_attribute_request(context_, request, node, std::move(handler));
}

Task<Status> GetattrHandler::get_attributes(fuse_req_t request, NodeId node, bool has_handle) {
  if (context_.get_inode(node).is_directory) {
    context_.walk_barrier.leave_directory(get_thread_id(request));
    CO_TRY(co_await moved_directories_.check_directory_node(get_thread_id(request), node));
    const Attributes attributes = CO_TRY(co_await directory_attributes_.get_attributes(
        get_thread_id(request), context_.get_inode(node), context_.get_device_number()));
    CO_TRY(co_await context_.kernel_sizes.get_permissions().prepare_reply(get_thread_id(request),
                                                                          node, attributes));
    if (!context_.move_follower.has_current_parent(context_.nodes.get_node(node), attributes)) {
      CO_TRY(co_await moved_directories_.wait_for_current_parent(get_thread_id(request), node));
    }
    co_await context_.walk_barrier.enter_directory(get_thread_id(request), node);
    co_return reply_with_attributes(request, attributes);
  }
  Result<Attributes> result =
      co_await context_.kernel_sizes.get_attributes(get_thread_id(request), node, has_handle);
  // ESTALE would make `open` create its file a second time.
  if (const NodeRecord* const record = result ? nullptr : context_.connection.find_node(node);
      record != nullptr && result.error().code == ESTALE && get_thread_id(request) != 0 &&
      std::cmp_equal(record->opening_thread_id, get_thread_id(request))) {
    const fuse_ctx& caller = *fuse_req_ctx(request);
    result =
        Attributes{.id = record->inode, .mode = record->mode, .uid = caller.uid, .gid = caller.gid};
  }
  Attributes attributes = CO_TRY(std::move(result));
  // stat needs the true link count, which the kernel must not cache (get_kernel_link_count). lseek
  // and the helper threads need the kernel to take the size.
  if (context_.nodes.is_shared(node) && attributes.link_count != 0) {
    if (has_handle || is_own_thread(get_thread_id(request))) {
      attributes.link_count = context_.nodes.get_kernel_link_count(node, attributes.link_count);
    } else {
      context_.kernel_sizes.get_channel().invalidate_attributes(node);
    }
  }
  co_return reply_with_attributes(request, attributes);
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int field_mask,
                          fuse_file_info* file) {
    AttributeChanges changes = convert_to_attribute_changes(*values, field_mask, file != nullptr);
    changes.file = make_open_file(request, node, file != nullptr ? *file : fuse_file_info{});
    if (changes.size && file == nullptr) {
      start_handler(truncate_by_path, request, node, changes);
    } else {
      start_handler(set_attributes, request, node, changes);
    }
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    MountContext& context = get_context(request);
    start_link_read(context, request, read_link(context, request, node));
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    start_handler(get_statistics, request);
  };
}

}  // namespace tandemfs
