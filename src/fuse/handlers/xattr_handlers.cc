#include "fuse/handlers/xattr_handlers.h"

#include "base/counter.h"
#include "fuse/handlers/credentials.h"
#include "fuse/nodes/node_opener.h"

namespace tandemfs {
namespace {

Counter read_count("fuse.xattr_reads");

Status reply_with_value(Request& request, std::string_view value) {
  const uint32_t buffer_bytes = request.get_argument<fuse_getxattr_in>().size;
  if (buffer_bytes == 0) {  // The caller asks for the size only.
    return request.reply_with_struct(
        fuse_getxattr_out{.size = static_cast<uint32_t>(value.size())});
  }
  return value.size() <= buffer_bytes ? request.reply(as_byte_span(value)) : make_error(ERANGE);
}

}  // namespace

Task<Status> get_xattr(MountContext& context, Request& request) {
  read_count.add();
  context.record_attribute_request(request);
  const NodeId node = request.get_node_id();
  if (is_opening_root(request.get_thread_id(), node)) {
    co_return make_error(EACCES);  // For an ACL, the kernel then checks the caller's capabilities.
  }
  const std::string_view name = request.get_name<fuse_getxattr_in>();
  const Credentials caller = get_credentials(request);
  const InodeId inode = context.get_inode(node);
  const bool is_confirmed =
      inode.is_directory && name == "system.posix_acl_access" &&
      co_await context.confirmation_selector.is_acl_read_confirmed(request.get_thread_id());
  const Result<std::string> value = co_await context.file_system.get_xattr(
      caller, inode, name, is_confirmed ? Confirmation::kInherited : Confirmation::kRequired);
  if (name.starts_with("system.posix_acl_")) {
    co_await context.kernel_sizes.get_permissions().prepare_acl_reply(request.get_thread_id(),
                                                                      node);
  }
  if (auto* const check =
          context.nodes.get_node(node).permissions.find_check(request.get_thread_id());
      check != nullptr && name == kAccessAclName) {
    check->acl = decode_acl(value.value_or("")).value_or(Acl());
  }
  co_return value ? reply_with_value(request, *value) : tl::unexpected(value.error());
}

Task<Status> list_xattrs(MountContext& context, Request& request) {
  const Credentials caller = get_credentials(request);
  const std::vector<std::string> names =
      CO_TRY(co_await context.file_system.list_xattrs(caller, context.get_inode(request)));
  std::string list;
  for (const std::string& name : names) {
    list.append(name).push_back('\0');
  }
  co_return reply_with_value(request, list);
}

Task<Status> set_xattr(MountContext& context, Request& request) {
  const auto& arguments = request.get_argument<fuse_setxattr_in>();
  Credentials caller = get_credentials(request);
  // The caller, who sets an ACL, is not in the file's group.
  if ((arguments.setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) != 0) {
    caller.has_supplementary_group = nullptr;
  }
  CO_TRY(co_await context.file_system.set_xattr(
      caller, context.get_inode(request), request.get_name<fuse_setxattr_in>(),
      as_string_view(request.get_message().last(arguments.size)),
      static_cast<int>(arguments.flags)));
  co_return request.reply();
}

Task<Status> remove_xattr(MountContext& context, Request& request) {
  const Credentials caller = get_credentials(request);
  CO_TRY(co_await context.file_system.set_xattr(caller, context.get_inode(request),
                                                request.get_name(), std::nullopt, 0));
  co_return request.reply();
}

}  // namespace tandemfs
