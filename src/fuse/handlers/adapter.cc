#include "fuse/handlers/adapter.h"

#include <cstring>

#include "fuse/handlers/create_handlers.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/removal_handlers.h"
#include "fuse/handlers/space_handlers.h"
#include "fuse/handlers/xattr_handlers.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

FuseAdapter& get_adapter(fuse_req_t request) {
  return static_cast<FuseAdapter&>(get_context(request));
}

void configure_connection(void* /*user_data*/, fuse_conn_info* connection) {
  // DONT_MASK leaves the umask to the filesystem, which ignores it under a default ACL.
  // ATOMIC_O_TRUNC is absent, because the kernel can refuse a truncation after OPEN.
  // AUTO_INVAL_DATA is absent, because PageCache drops the pages. With it, a reply with a new
  // modification time makes its caller wait for all fills, which lseek does under i_rwsem.
  connection->want =
      connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_DONT_MASK | FUSE_CAP_POSIX_ACL |
                             FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS);
  connection->max_write = kMaxFuseWriteBytes;
  // Readahead that waits for a page lock must not keep RELEASE in the kernel's queue.
  connection->max_background = 8192;
}

void add_path_walk_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    get_adapter(request).lookup_handler.start_lookup(request, parent, name);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    get_adapter(request).getattr_handler.start_getattr(request, node, file != nullptr);
  };
}

void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    FuseAdapter& adapter = get_adapter(request);
    start_request(adapter, request,
                  adapter.directory_handlers.open_directory(request, node, file->flags));
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t, size_t max_bytes, off_t cookie,
                          fuse_file_info* file) {
    FuseAdapter& adapter = get_adapter(request);
    start_request(adapter, request,
                  adapter.directory_handlers.read_directory(request, file->fh, cookie, max_bytes));
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    get_adapter(request).directory_handlers.release_directory(node, file->fh);
    fuse_reply_err(request, 0);
  };
  operations.fsyncdir = operations.fsync;
}

void add_rename_ioctl(fuse_lowlevel_ops& operations) {
  operations.ioctl = [](fuse_req_t request, fuse_ino_t node, unsigned command, void*,
                        fuse_file_info*, unsigned, const void* input, size_t input_bytes, size_t) {
    RenameIoctl arguments;
    if ((node & kControlNodeBit) == 0 || command != kRenameIoctlCommand ||
        input_bytes != sizeof(arguments)) {
      fuse_reply_err(request, ENOTTY);
      return;
    }
    std::memcpy(&arguments, input, sizeof(arguments));
    FuseAdapter& adapter = get_adapter(request);
    start_request(adapter, request, adapter.rename_channel.rename_file(request, node, arguments));
  };
}

}  // namespace

// libfuse answers the other requests with ENOSYS, after which the kernel stops sending them.
fuse_lowlevel_ops make_fuse_operations() {
  fuse_lowlevel_ops operations{.init = configure_connection};
  add_path_walk_operations(operations);
  add_forget_operations(operations);
  add_create_operations(operations);
  add_removal_operations(operations);
  add_attribute_operations(operations);
  add_file_operations(operations);
  add_directory_operations(operations);
  add_rename_ioctl(operations);
  add_xattr_operations(operations);
  add_space_operations(operations);
  return operations;
}

}  // namespace tandemfs
