#include "fuse/handlers/directory_handlers.h"

#include <unistd.h>

#include "fuse/handlers/credentials.h"
#include "fuse/handlers/request.h"
#include "fuse/nodes/node_opener.h"

namespace tandemfs {

Task<Status> DirectoryHandlers::open_directory(fuse_req_t request, NodeId node, int flags) {
  const Credentials caller = get_credentials(request);
  const InodeId inode = context_.get_inode(node);
  if (!is_opening_root(get_thread_id(request), node)) {
    CO_TRY(co_await context_.file_system.check_access(caller, inode, R_OK));
  }
  // opendir(3) sets O_NONBLOCK, and an open for fsync or openat normally does not.
  if (const Instant start_time = context_.file_system.get_next_listing_time(inode);
      (flags & O_NONBLOCK) != 0 && start_time > get_time()) {
    co_await sleep_until(start_time);
  }
  fuse_file_info file{};
  file.fh = next_directory_handle_++;
  if (fuse_reply_open(request, &file) == 0) {
    ++context_.nodes.get_node(node).open_count;
    directory_handles_.emplace(
        file.fh, std::make_unique<DirectoryHandle>(context_.connection.get_listings().wrap_listing(
                     file.fh, context_.file_system.open_listing(inode), /*is_inherited=*/false)));
  }
  co_return {};
}

// The kernel serializes the READDIR and RELEASEDIR requests of one handle.
Task<Status> DirectoryHandlers::read_directory(fuse_req_t request, uint64_t handle, uint64_t cookie,
                                               size_t max_bytes) {
  return directory_handles_.at(handle)->reply_with_entries(request, cookie, max_bytes);
}

void DirectoryHandlers::release_directory(NodeId node, uint64_t handle) {
  directory_handles_.erase(handle);
  --context_.nodes.get_node(node).open_count;
}

void DirectoryHandlers::restore_handle(const HandleRecord& handle) {
  const KernelNode& node = context_.nodes.get_node(handle.node);
  ++node.open_count;
  directory_handles_[handle.handle] =
      std::make_unique<DirectoryHandle>(context_.connection.get_listings().wrap_listing(
          handle.handle, context_.file_system.open_listing(node.inode), /*is_inherited=*/true));
  next_directory_handle_ = std::max(next_directory_handle_, handle.handle + 1);
}

}  // namespace tandemfs
