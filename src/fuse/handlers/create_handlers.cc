#include "fuse/handlers/create_handlers.h"

#include "base/counter.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/restarted_create.h"

namespace tandemfs {
namespace {

Counter restarted_create_count("fuse.restarted_creates");

// For a file that has got its name since the kernel's lookup. A link or rename sets only the change
// time, so equal times show that O_TRUNC has no modification time to update either.
bool is_new_empty_file(const Attributes& file) {
  return file.size == 0 && file.modification_time_ns == file.change_time_ns;
}

Task<Status> create_inode(MountContext& context, Request& request, std::string_view name,
                          NewInode inode) {
  const NodeId parent = request.get_node_id();
  const Credentials caller = get_credentials(request);
  const Attributes attributes = CO_TRY(co_await context.file_system.create(
      caller, context.get_inode(parent), name, std::move(inode)));
  reply_with_entry(context, request, add_entry(context, {parent, name}, attributes));
  co_return {};
}

// Adds a reference to the inode that it returns.
Task<Result<Attributes>> open_or_create(MountContext& context, const Credentials& caller,
                                        EntryName entry, uint32_t mode, int open_flags) {
  const InodeId directory = context.get_inode(entry.parent);
  Result<Attributes> existing = make_error(ENOENT);
  for (int error = EEXIST; error == EEXIST && !existing && existing.error().code == ENOENT;) {
    Result<Attributes> result = co_await context.file_system.open_or_create(
        caller, directory, entry.name, mode, open_flags & ~O_TRUNC);
    if (result && (open_flags & O_TRUNC) != 0 && !is_new_empty_file(*result)) {
      existing = result;
      break;
    }
    error = result ? 0 : result.error().code;
    if (error != EEXIST && (error != EACCES || !caller.is_kernel_check_final(caller, directory))) {
      co_return result;
    }
    existing = co_await context.file_system.lookup(caller, directory, entry.name);
  }
  if (existing) {
    context.file_system.drop_references(existing->id, 1);
  }
  // A file has appeared since the kernel's lookup, which only the kernel can follow, open, check
  // or permit to be truncated. ESTALE makes it walk the path again.
  restarted_create_count.add();
  co_await record_restarted_create(context, static_cast<pid_t>(caller.thread_id), entry, mode);
  co_return make_error(ESTALE);
}

Status reply_to_create(MountContext& context, Request& request, const Attributes& attributes) {
  const fuse_entry_out reply =
      add_entry(context, {request.get_node_id(), request.get_name<fuse_create_in>()}, attributes);
  const auto open_flags = static_cast<int>(request.get_argument<fuse_create_in>().flags);
  if (!reply_with_created_file(context, request, reply, open_flags)) {
    forget_lookups(context, reply.nodeid, 1);
  }
  return {};
}

}  // namespace

Task<Status> create_and_open(MountContext& context, Request& request) {
  const NodeId parent = request.get_node_id();
  const std::string_view name = request.get_name<fuse_create_in>();
  const uint32_t mode = request.get_argument<fuse_create_in>().mode;
  const auto open_flags = static_cast<int>(request.get_argument<fuse_create_in>().flags);
  const InodeId directory = context.get_inode(parent);
  const Credentials caller = get_credentials(request, {directory});
  const bool is_exclusive = (open_flags & O_EXCL) != 0;
  Task<Result<Attributes>> operation =
      is_exclusive ? context.file_system.create(caller, directory, name, {.mode = mode})
                   : open_or_create(context, caller, {parent, name}, mode, open_flags);
  const Attributes attributes = CO_TRY(co_await operation);
  co_return reply_to_create(context, request, attributes);
}

Task<Status> open_created_file(MountContext& context, Request& request,
                               std::shared_ptr<const InodeId> inode) {
  Result<Attributes> result = co_await context.file_system.get_attributes(*inode);
  // Another node has freed the file during a restart. The call has created it even so.
  if (!result && result.error().code == ESTALE) {
    result = Attributes{.id = *inode,
                        .mode = request.get_argument<fuse_create_in>().mode,
                        .uid = request.get_header().uid,
                        .gid = request.get_header().gid};
  }
  const Attributes attributes = CO_TRY(std::move(result));
  context.file_system.add_reference(*inode);
  co_return reply_to_create(context, request, attributes);
}

Task<Status> link_inode(MountContext& context, Request& request) {
  const NodeId node = request.get_argument<fuse_link_in>().oldnodeid;
  const NodeId parent = request.get_node_id();
  const std::string_view name = request.get_name<fuse_link_in>();
  const Credentials caller = get_credentials(request);
  const Attributes attributes = CO_TRY(co_await context.file_system.link(
      caller, context.get_inode(node), context.get_inode(parent), name));
  reply_with_entry(context, request, add_entry(context, {parent, name}, attributes));
  co_return {};
}

Task<Status> make_special_file(MountContext& context, Request& request) {
  const auto& arguments = request.get_argument<fuse_mknod_in>();
  return create_inode(context, request, request.get_name<fuse_mknod_in>(),
                      {.mode = arguments.mode, .device_number = arguments.rdev});
}

Task<Status> make_directory(MountContext& context, Request& request) {
  return create_inode(context, request, request.get_name<fuse_mkdir_in>(),
                      {.mode = S_IFDIR | request.get_argument<fuse_mkdir_in>().mode});
}

Task<Status> make_symbolic_link(MountContext& context, Request& request) {
  return create_inode(
      context, request, request.get_name(),
      {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = std::string(request.get_second_name())});
}

}  // namespace tandemfs
