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
  if ((flags & O_NONBLOCK) != 0 && barrier_.needs_estimate(node)) {
    const Attributes attributes = CO_TRY(co_await context_.file_system.get_attributes(inode));
    barrier_.estimate_scan(node, attributes.is_large_directory);
  }
  if (const Instant start_time =
          (flags & O_NONBLOCK) != 0 ? barrier_.announce_scan(node) : Instant::min();
      start_time != Instant::min()) {
    co_await sleep_until(start_time);
  }
  const fuse_open_out file{.fh = next_directory_handle_++};
  if (request.try_reply(get_struct_bytes(file))) {
    ++context_.nodes.get_node(node).open_count;
    directory_handles_.emplace(
        file.fh, std::make_unique<DirectoryHandle>(context_.connection.get_listings(), file.fh,
                                                   context_.file_system.open_listing(inode),
                                                   /*is_inherited=*/false));
  }
  co_return {};
}

// The kernel serializes the READDIR and RELEASEDIR requests of one handle.
Task<Status> DirectoryHandlers::read_directory(Request& request) {
  const auto& arguments = request.get_argument<fuse_read_in>();
  Task<Status> reply = directory_handles_.at(arguments.fh)
                           ->reply_with_entries(request, arguments.offset, arguments.size);
  return arguments.offset == 0 ? barrier_.run_scan(request.get_node_id(), std::move(reply))
                               : std::move(reply);
}

Status DirectoryHandlers::release_directory(Request& request) {
  directory_handles_.erase(request.get_argument<fuse_release_in>().fh);
  --context_.nodes.get_node(request.get_node_id()).open_count;
  return request.reply();
}

void DirectoryHandlers::restore_handle(const HandleRecord& handle) {
  const KernelNode& node = context_.nodes.get_node(handle.node);
  ++node.open_count;
  directory_handles_[handle.handle] = std::make_unique<DirectoryHandle>(
      context_.connection.get_listings(), handle.handle,
      context_.file_system.open_listing(node.inode), /*is_inherited=*/handle.has_returned_entries);
  next_directory_handle_ = std::max(next_directory_handle_, handle.handle + 1);
}

}  // namespace tandemfs
