#include "fuse/handlers/directory_handlers.h"

#include <unistd.h>

#include "fuse/handlers/credentials.h"
#include "fuse/nodes/node_opener.h"

namespace tandemfs {

Task<Status> DirectoryHandlers::open_directory(Request& request) {
  const NodeId node = request.get_node_id();
  const uint32_t flags = request.get_argument<fuse_open_in>().flags;
  const Credentials caller = get_credentials(request);
  const InodeId inode = context_.get_inode(node);
  if (!is_opening_root(request.get_thread_id(), node)) {
    CO_TRY(
        co_await context_.file_system.check_access(caller, inode, R_OK, Confirmation::kInherited));
  }
  // opendir(3) sets O_NONBLOCK, and an open for fsync or openat normally does not.
  if (const Instant start_time = context_.file_system.get_next_listing_time(inode);
      (flags & O_NONBLOCK) != 0 && start_time > get_time()) {
    co_await sleep_until(start_time);
  }
  const fuse_open_out file{.fh = next_directory_handle_++};
  if (request.try_reply(get_struct_bytes(file))) {
    add_handle(context_.nodes.get_node(node), file.fh, /*is_inherited=*/false);
    if ((flags & O_NONBLOCK) != 0) {
      new_streams_[request.get_thread_id()] = {node, file.fh,
                                               get_time() + DirectoryHandle::kMaxReaderDelay};
    }
  }
  co_return {};
}

ReadyOrTask<Status> DirectoryHandlers::prefetch_listing(const Request& request,
                                                        const Attributes& attributes) {
  constexpr int kMaxStatCount = 2;  // The C library's and the program's.
  const auto found = new_streams_.find(request.get_thread_id());
  if (found == new_streams_.end() || found->second.node != request.get_node_id()) {
    return Status();
  }
  NewStream& stream = found->second;
  if (const auto handle = directory_handles_.find(stream.handle);
      handle != directory_handles_.end()) {
    // A permission check of a busy directory has no such attributes, and may precede a change.
    if (attributes.is_large_directory && ++stream.stat_count <= kMaxStatCount &&
        get_time() < stream.expiry) {
      return run_prefetch(request.get_thread_id(), *handle->second, attributes);
    }
    handle->second->discard_prefetched_pass();
  }
  new_streams_.erase(found);
  return Status();
}

Task<Status> DirectoryHandlers::run_prefetch(pid_t thread_id, DirectoryHandle& handle,
                                             const Attributes& attributes) {
  co_await handle.prefetch_pass(attributes);
  new_streams_[thread_id].expiry = get_time() + DirectoryHandle::kMaxReaderDelay;
  co_return {};
}

// The kernel serializes the READDIR and RELEASEDIR requests of one handle.
Task<Status> DirectoryHandlers::read_directory(Request& request) {
  const auto& arguments = request.get_argument<fuse_read_in>();
  return directory_handles_.at(arguments.fh)
      ->reply_with_entries(request, arguments.offset, arguments.size);
}

Status DirectoryHandlers::release_directory(Request& request) {
  directory_handles_.erase(request.get_argument<fuse_release_in>().fh);
  --context_.nodes.get_node(request.get_node_id()).open_count;
  return request.reply();
}

void DirectoryHandlers::restore_handle(const HandleRecord& handle) {
  add_handle(context_.nodes.get_node(handle.node), handle.handle, /*is_inherited=*/true);
  next_directory_handle_ = std::max(next_directory_handle_, handle.handle + 1);
}

void DirectoryHandlers::add_handle(const KernelNode& node, uint64_t handle, bool is_inherited) {
  ++node.open_count;
  directory_handles_[handle] = std::make_unique<DirectoryHandle>(
      context_.file_system, node.inode,
      context_.connection.get_listings().wrap_listing(
          handle, context_.file_system.open_listing(node.inode), is_inherited));
}

}  // namespace tandemfs
