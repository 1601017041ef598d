#include "fuse/handlers/xattr_handlers.h"

#include "base/counter.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/request.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

Counter read_count("fuse.xattr_reads");

// A `buffer_bytes` of 0 asks for the size only.
Status reply_with_value(fuse_req_t request, std::string_view value, size_t buffer_bytes) {
  if (buffer_bytes == 0) {
    fuse_reply_xattr(request, value.size());
  } else if (value.size() <= buffer_bytes) {
    fuse_reply_buf(request, value.data(), value.size());
  } else {
    return make_error(ERANGE);
  }
  return {};
}

Task<Status> get_xattr(MountContext& context, fuse_req_t request, NodeId node, std::string name,
                       size_t buffer_bytes) {
  if (is_opening_root(get_thread_id(request), node)) {
    co_return make_error(EACCES);  // For an ACL, the kernel then checks the caller's capabilities.
  }
  const Credentials caller = get_credentials(request);
  const Result<std::string> value =
      co_await context.file_system.get_xattr(caller, context.get_inode(node), name);
  if (name.starts_with("system.posix_acl_")) {
    co_await context.kernel_sizes.get_permissions().prepare_acl_reply(get_thread_id(request), node);
  }
  co_return value ? reply_with_value(request, *value, buffer_bytes) : tl::unexpected(value.error());
}

Task<Status> list_xattrs(MountContext& context, fuse_req_t request, NodeId node,
                         size_t buffer_bytes) {
  const Credentials caller = get_credentials(request);
  const std::vector<std::string> names =
      CO_TRY(co_await context.file_system.list_xattrs(caller, context.get_inode(node)));
  std::string list;
  for (const std::string& name : names) {
    list.append(name).push_back('\0');
  }
  co_return reply_with_value(request, list, buffer_bytes);
}

Task<Status> set_xattr(MountContext& context, fuse_req_t request, NodeId node, std::string name,
                       std::optional<std::string> value, int flags) {
  Credentials caller = get_credentials(request);
  if ((flags & kSetxattrFlagClearSetgid) != 0) {
    flags &= ~kSetxattrFlagClearSetgid;
    caller.has_supplementary_group = nullptr;
  }
  CO_TRY(
      co_await context.file_system.set_xattr(caller, context.get_inode(node), name, value, flags));
  co_return reply_with_success(request);
}

}  // namespace

void add_xattr_operations(fuse_lowlevel_ops& operations) {
  operations.getxattr = [](fuse_req_t request, fuse_ino_t node, const char* name,
                           size_t buffer_bytes) {
    read_count.add();
    MountContext& context = get_context(request);
    start_attribute_request(context, request, node,
                            get_xattr(context, request, node, name, buffer_bytes));
  };
  operations.listxattr = [](fuse_req_t request, fuse_ino_t node, size_t buffer_bytes) {
    start_handler(list_xattrs, request, node, buffer_bytes);
  };
  operations.setxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, const char* value,
                           size_t value_bytes, int flags) {
    start_handler(set_xattr, request, node, name, std::string(value, value_bytes), flags);
  };
  operations.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    start_handler(set_xattr, request, node, name, std::nullopt, 0);
  };
}

}  // namespace tandemfs
