#include "fuse/handlers/operations.h"

#include "fuse/handlers/adapter.h"
#include "fuse/handlers/conversions.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/killed_caller.h"
#include "fuse/handlers/space_handlers.h"
#include "fuse/handlers/xattr_handlers.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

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

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    get_adapter(request).start_lookup(request, parent, name);
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t count) {
    get_adapter(request).forget_lookups(node, count);
    fuse_reply_none(request);
  };
  operations.forget_multi = [](fuse_req_t request, size_t count, fuse_forget_data* items) {
    for (const fuse_forget_data& item : std::span(items, count)) {
      get_adapter(request).forget_lookups(item.ino, item.nlookup);
    }
    fuse_reply_none(request);
  };
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    start_handler(&FuseAdapter::create_and_open, request, parent, name, mode, file->flags);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t device_number) {
    start_handler(&FuseAdapter::create_inode, request, parent, name,
                  NewInode{.mode = mode, .device_number = device_number});
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    start_handler(&FuseAdapter::create_inode, request, parent, name,
                  NewInode{.mode = S_IFDIR | mode});
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    start_handler(&FuseAdapter::create_inode, request, parent, name,
                  NewInode{.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target});
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    start_handler(&FuseAdapter::link_inode, request, node, parent, name);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_handler(&FuseAdapter::unlink_file, request, parent, name);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    get_adapter(request).start_directory_removal(request, {parent, name});
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t source_parent, const char* source_name,
                         fuse_ino_t target_parent, const char* target_name, unsigned flags) {
    get_adapter(request).start_rename(request, {source_parent, source_name},
                                      {target_parent, target_name}, flags);
  };
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    FuseAdapter& adapter = get_adapter(request);
    // Discarded replies would also defeat a running update of the root's permissions.
    if (is_opening_root(get_thread_id(request), node) &&
        adapter.get_nodes().get_node(node).permissions.is_current()) {
      adapter.get_kernel_sizes().get_channel().discard_root_attributes(request);
      return;
    }
    if (KernelPermissions& permissions = adapter.get_kernel_sizes().get_permissions();
        permissions.is_helper_request(get_thread_id(request), node)) {
      adapter.start_attribute_request(request, node,
                                      permissions.serve_helper_request(request, node));
      return;
    }
    Task<Status> handler = adapter.get_attributes(request, node, file != nullptr);
    // Every path walk begins with such a request.
    if (adapter.get_inode(node).is_directory) {
      handler = run_after_stall(request, std::move(handler));
    }
    adapter.start_attribute_request(request, node, std::move(handler));
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int field_mask,
                          fuse_file_info* file) {
    AttributeChanges changes = convert_to_attribute_changes(*values, field_mask, file != nullptr);
    changes.file = make_open_file(request, node, file != nullptr ? *file : fuse_file_info{});
    if (changes.size && file == nullptr) {
      start_handler(truncate_by_path, request, node, changes);
    } else {
      start_handler(&FuseAdapter::set_attributes, request, node, changes);
    }
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    get_adapter(request).start_link_read(request, node);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    start_handler(&FuseAdapter::get_statistics, request);
  };
}

void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    start_handler(&FuseAdapter::open_directory, request, node, file->flags);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t, size_t max_bytes, off_t cookie,
                          fuse_file_info* file) {
    start_handler(&FuseAdapter::read_directory, request, file->fh, cookie, max_bytes);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    get_adapter(request).release_directory(node, file->fh);
    fuse_reply_err(request, 0);
  };
  operations.fsyncdir = operations.fsync;
}

}  // namespace

// libfuse answers the other requests with ENOSYS, after which the kernel stops sending them.
fuse_lowlevel_ops make_fuse_operations() {
  fuse_lowlevel_ops operations{.init = configure_connection};
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_file_operations(operations);
  add_directory_operations(operations);
  add_rename_ioctl(operations);
  add_xattr_operations(operations);
  add_space_operations(operations);
  return operations;
}

}  // namespace tandemfs
