#include "fuse/handlers/adapter.h"

#include "fuse/handlers/create_handlers.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/lock_handlers.h"
#include "fuse/handlers/removal_handlers.h"
#include "fuse/handlers/space_handlers.h"
#include "fuse/handlers/xattr_handlers.h"
#include "fuse/protocol/handshake.h"

namespace tandemfs {
namespace {

Status initialize_connection(MountContext& context, Request& request) {
  const fuse_init_in init = decode_init_request(request.get_message());
  context.use_kernel_features(init);
  return request.reply_with_struct(make_init_reply(init));
}

Task<Status> start_create_handler(FuseAdapter& adapter, Request& request) {
  auto created_inode = adapter.rename_guard.find_created_inode(request.get_thread_id());
  adapter.record_end_of_walk(request);
  if (created_inode) {
    return open_created_file(adapter, request, std::move(created_inode));
  }
  return adapter.pending_creates.can_reply_early(request)
             ? adapter.pending_creates.create_file(request)
             : create_and_open(adapter, request);
}

HandlerResult start_rename_handler(FuseAdapter& adapter, Request& request) {
  // fuse_rename2_in also starts with that field.
  adapter.listing_barrier.record_rename(request.get_node_id(),
                                        request.get_argument<fuse_rename_in>().newdir);
  return serve_rename(adapter, request);
}

// For the requests that follow the path walk of their call, if it has one.
HandlerResult start_call_handler(FuseAdapter& adapter, Request& request) {
  adapter.record_end_of_walk(request);
  switch (request.get_opcode()) {
      // clang-format off
    case FUSE_MKNOD:       return make_special_file(adapter, request);
    case FUSE_MKDIR:       return make_directory(adapter, request);
    case FUSE_SYMLINK:     return make_symbolic_link(adapter, request);
    case FUSE_LINK:        return link_inode(adapter, request);
    case FUSE_IOCTL:       return adapter.control_channel.serve_ioctl(request);
    case FUSE_SETATTR:     return set_attributes(adapter, request);
    case FUSE_STATFS:      return get_statistics(adapter, request);
    case FUSE_OPENDIR:     return adapter.directory_handlers.open_directory(request);
    case FUSE_READDIR:     return adapter.directory_handlers.read_directory(request);
    case FUSE_OPEN:        return open_file(adapter, request);
    case FUSE_READ:        return read_file(adapter, request);
    case FUSE_WRITE:       return write_file(adapter, request);
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:    return sync_inode(adapter, request);
    case FUSE_FLUSH:       return flush_file(adapter, request);
    case FUSE_FALLOCATE:   return allocate_range(adapter, request);
    case FUSE_LSEEK:       return seek_in_file(adapter, request);
    case FUSE_GETLK:       return test_lock(adapter, request);
    case FUSE_SETLK:
    case FUSE_SETLKW:      return set_lock(adapter, request);
    case FUSE_LISTXATTR:   return list_xattrs(adapter, request);
    case FUSE_SETXATTR:    return set_xattr(adapter, request);
    case FUSE_REMOVEXATTR: return remove_xattr(adapter, request);
    // The kernel then stops sending this opcode.
    default:               return Status(make_error(ENOSYS));
      // clang-format on
  }
}

Task<Status> run_after_create(FuseAdapter& adapter, Request& request) {
  const bool is_unanswered = co_await adapter.pending_creates.wait_for_create(request);
  if (!is_unanswered) {
    co_return {};
  }
  co_return co_await adapter.start_handler(request);
}

}  // namespace

bool FuseAdapter::handle_notification(ByteSpan message) {
  ByteReader reader(message);
  const fuse_in_header header = *reader.read_struct<fuse_in_header>();
  switch (header.opcode) {
    case FUSE_FORGET:
      forget_lookups(*this, header.nodeid, reader.read_struct<fuse_forget_in>()->nlookup);
      return true;
    case FUSE_BATCH_FORGET:
      reader.read_struct<fuse_batch_forget_in>();
      while (const auto item = reader.read_struct<fuse_forget_one>()) {
        forget_lookups(*this, item->nodeid, item->nlookup);
      }
      return true;
    case FUSE_INTERRUPT:
      requests.interrupt_request(reader.read_struct<fuse_interrupt_in>()->unique);
      return true;
    case FUSE_NOTIFY_REPLY:
      kernel_pages.record_marker(header.unique);
      return true;
    default:
      return false;
  }
}

HandlerResult FuseAdapter::start_handler(Request& request) {
  if (control_channel.answer_control_request(request)) {
    return Status();
  }
  if (pending_creates.must_wait(request)) {
    return run_after_create(*this, request);
  }
  switch (request.get_opcode()) {
      // clang-format off
    case FUSE_INIT:       return initialize_connection(*this, request);
    case FUSE_LOOKUP:     return lookup_handler.serve_lookup(request);
    case FUSE_GETATTR:    return getattr_handler.serve_getattr(request);
    case FUSE_GETXATTR:   return get_xattr(*this, request);
    case FUSE_READLINK:   return read_link(*this, request);
    case FUSE_CREATE:     return start_create_handler(*this, request);
    case FUSE_UNLINK:     return unlink_file(*this, request);
    case FUSE_RMDIR:      return serve_rmdir(*this, request);
    case FUSE_RENAME:
    case FUSE_RENAME2:    return start_rename_handler(*this, request);
    case FUSE_RELEASE:    return release_file(*this, request);
    case FUSE_RELEASEDIR: return directory_handlers.release_directory(request);
    default:              return start_call_handler(*this, request);
      // clang-format on
  }
}

}  // namespace tandemfs
