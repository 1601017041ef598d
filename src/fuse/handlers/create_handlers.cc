#include "fuse/handlers/create_handlers.h"

#include <linux/capability.h>

#include "base/counter.h"
#include "fs/inode/permissions.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/request.h"

namespace tandemfs {
namespace {

Counter restarted_create_count("fuse.restarted_creates");

// For a file that has got its name since the kernel's lookup. A link or rename sets only the change
// time, so equal times show that O_TRUNC has no modification time to update either.
bool is_new_empty_file(const Attributes& file) {
  return file.size == 0 && file.modification_time_ns == file.change_time_ns;
}

// The kernel applies the mode of a new file to its creator, unless a CREATE has returned the file.
bool can_reopen_new_file(const Credentials& caller, uint32_t mode, int open_flags) {
  const uint32_t required_bits = S_IWUSR | ((open_flags & O_ACCMODE) != O_WRONLY ? S_IRUSR : 0);
  return (mode & ~caller.umask & required_bits) == required_bits ||
         find_root_capability(caller, CAP_DAC_OVERRIDE).value_or(false);
}

Task<Status> create_inode(MountContext& context, fuse_req_t request, NodeId parent,
                          std::string name, NewInode inode) {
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
  const auto thread_id = static_cast<pid_t>(caller.thread_id);
  Result<Attributes> existing = make_error(ENOENT);
  bool is_truncation_pending = false;
  for (int error = EEXIST; error == EEXIST && !existing && existing.error().code == ENOENT;) {
    Result<Attributes> result = co_await context.file_system.open_or_create(
        caller, directory, entry.name, mode, open_flags & ~O_TRUNC);
    if (result && (open_flags & O_TRUNC) != 0 && !is_new_empty_file(*result)) {
      existing = result;
      is_truncation_pending = true;
      break;
    }
    error = result ? 0 : result.error().code;
    if (error != EEXIST && (error != EACCES || !caller.is_kernel_check_final(directory))) {
      co_return result;
    }
    existing = co_await context.file_system.lookup(caller, directory, entry.name);
  }
  // A file has appeared since the kernel's lookup, which only the kernel can follow, open, check
  // or permit to be truncated. ESTALE makes it walk the path again.
  restarted_create_count.add();
  context.rename_guard.record_restart(thread_id);
  if (existing && S_ISLNK(existing->mode) && (open_flags & O_NOFOLLOW) == 0) {
    context.rename_guard.record_restarted_create(thread_id, entry, existing->id);
  } else if (existing) {
    context.file_system.drop_references(existing->id, 1);
  }
  if (is_truncation_pending && can_reopen_new_file(caller, mode, open_flags)) {
    co_await context.rename_guard.record_restarted_truncation(caller, entry, mode);
  }
  co_return make_error(ESTALE);
}

Task<Status> create_and_open(MountContext& context, fuse_req_t request, NodeId parent,
                             std::string name, uint32_t mode, int open_flags) {
  const InodeId directory = context.get_inode(parent);
  const Credentials caller = get_credentials(request, {directory});
  const bool is_exclusive = (open_flags & O_EXCL) != 0;
  Task<Result<Attributes>> operation =
      is_exclusive ? context.file_system.create(caller, directory, name, {.mode = mode})
                   : open_or_create(context, caller, {parent, name}, mode, open_flags);
  const Attributes attributes = CO_TRY(co_await operation);
  const fuse_entry_param parameters = add_entry(context, {parent, name}, attributes);
  if (!reply_with_created_file(context, request, parameters, open_flags)) {
    forget_lookups(context, parameters.ino, 1);
  }
  co_return {};
}

Task<Status> link_inode(MountContext& context, fuse_req_t request, NodeId node, NodeId parent,
                        std::string name) {
  const Credentials caller = get_credentials(request);
  const Attributes attributes = CO_TRY(co_await context.file_system.link(
      caller, context.get_inode(node), context.get_inode(parent), name));
  reply_with_entry(context, request, add_entry(context, {parent, name}, attributes));
  co_return {};
}

}  // namespace

void add_create_operations(fuse_lowlevel_ops& operations) {
  operations.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                         fuse_file_info* file) {
    start_handler(create_and_open, request, parent, name, mode, file->flags);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t device_number) {
    start_handler(create_inode, request, parent, name,
                  NewInode{.mode = mode, .device_number = device_number});
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    start_handler(create_inode, request, parent, name, NewInode{.mode = S_IFDIR | mode});
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    start_handler(create_inode, request, parent, name,
                  NewInode{.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target});
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    start_handler(link_inode, request, node, parent, name);
  };
}

}  // namespace tandemfs
