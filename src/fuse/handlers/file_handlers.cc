#include "fuse/handlers/file_handlers.h"

#include <sys/syscall.h>

#include <boost/scope_exit.hpp>

#include "base/check.h"
#include "fs/coherence/file_locks.h"
#include "fs/data/write_buffers.h"
#include "fuse/coherence/split_write.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/execution_conflict.h"
#include "fuse/handlers/lock_handlers.h"
#include "fuse/process/read_buffer.h"
#include "fuse/process/thread_files.h"
#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

LostFileLocks& get_lost_locks(MountContext& context) {
  return context.file_system.get_file_locks().get_lost_locks();
}

fuse_open_out make_direct_io_file(MountContext& context) {
  return {.fh = context.file_system.get_file_locks().create_handle(),
          .open_flags = FOPEN_DIRECT_IO};
}

KernelSize& record_open(MountContext& context, NodeId node, int open_flags, uint64_t handle) {
  record_access(context.nodes.get_node(node), open_flags, handle);
  context.kernel_pages.record_open(node);
  return context.kernel_sizes.record_open(node);
}

void record_release(MountContext& context, NodeId node, uint64_t handle) {
  context.nodes.get_node(node).access_masks.erase(handle);
  context.kernel_pages.record_release(node);
  context.kernel_sizes.record_release(node, handle);
  context.invalidator.record_release(context.nodes.get_node(node));
}

Task<Status> read_directly(MountContext& context, Request& request, NodeId node, uint64_t offset,
                           size_t length, Writer reader) {
  const Bytes data =
      CO_TRY(co_await context.file_system.read(context.get_inode(node), offset, length));
  const bool has_lost_lock = get_lost_locks(context).contains_handle(reader.file.handle);
  if (!data.empty()) {
    co_await context.kernel_sizes.get_size(node).raise_size(offset + data.size());
  }
  // A former holder believes that its lock excludes writers. Another process may share its handle.
  if (has_lost_lock) {
    CO_TRY(co_await get_lost_locks(context).check_call(reader));
  }
  if (!context.are_read_buffers_pinned) {
    CO_TRY(co_await fill_read_buffer({request.get_thread_id(), context.get_device_number(),
                                      context.get_inode(node).number, offset},
                                     data));
  }
  co_return request.reply(data);
}

// Returns false if the thread may be sending cached pages, of which it takes all bytes below the
// kernel's size. The thread of a readahead may have left its call. Returns true if procfs does not
// show the thread, because a failed fill kills the reader of a mapping.
Task<bool> may_be_in_page_fault(pid_t thread_id) {
  constexpr std::array kSpliceCalls = {SYS_sendfile, SYS_splice, SYS_copy_file_range};
  co_await wait_until_thread_sleeps(thread_id);
  const std::string text = read_thread_file(thread_id, "syscall");
  const auto call = parse_system_call_registers(text);
  co_return call ? !call->is_32_bit && std::ranges::count(kSpliceCalls, call->number) == 0
                 : text.empty() || text.starts_with("-1 ");
}

Task<Status> read_pages(MountContext& context, Request& request, NodeId node, uint64_t offset,
                        size_t length, uint64_t handle) {
  KernelPages& pages = context.kernel_pages;
  const KernelPages::FillId fill_id = pages.begin_fill(handle);
  BOOST_SCOPE_EXIT_ALL(&) { pages.end_fill(fill_id); };
  const Bytes data = CO_TRY(co_await pages.read_pages(node, offset, length));
  if (data.size() < length && !co_await context.kernel_sizes.get_size(node).prepare_short_fill(
                                  offset + data.size(), *pages.find_cache(node))) {
    // The kernel would serve zeros as data. It repeats a failed readahead one page at a time. Only
    // a mapping is entitled to the zeros in the last page.
    const bool is_last_page = !data.empty() && std::cmp_equal(length, getpagesize());
    if (!is_last_page || !co_await may_be_in_page_fault(request.get_thread_id())) {
      co_return make_error(EINTR);
    }
  }
  co_return request.reply(data);
}

Task<Result<WriteResult>> run_limited_write(MountContext& context, Request& request,
                                            KernelSize& kernel_size, DirectWrite& write) {
  // RWF_SYNC and RWF_DSYNC set these flags for one call.
  if (WriteBuffers& buffers = context.file_system.get_write_buffers();
      (request.get_argument<fuse_write_in>().flags & kSynchronousWriteFlags) != 0 &&
      buffers.has_buffer(write.inode)) {
    CO_TRY(co_await buffers.finish_file(write.inode));
  }
  WriteLimiter& limiter = context.write_limiter;
  const size_t byte_count = request.get_payload<fuse_write_in>().size();
  CO_TRY(co_await limiter.begin_write(byte_count, request, kernel_size.is_write_call_awaited));
  BOOST_SCOPE_EXIT_ALL(&) { limiter.end_write(byte_count); };
  if (write.data.empty()) {
    write.data = request.get_payload<fuse_write_in>();
  }
  co_return co_await run_direct_write(context.file_system, kernel_size, write);
}

Task<Status> release_locks(MountContext& context, Request& request, InodeId inode,
                           uint64_t handle) {
  CO_TRY(co_await context.file_system.get_file_locks().release_handle(inode, handle));
  co_return request.reply();
}

}  // namespace

Task<Status> open_file(MountContext& context, Request& request) {
  const NodeId node = request.get_node_id();
  const auto open_flags = static_cast<int>(request.get_argument<fuse_open_in>().flags);
  FileSystem& file_system = context.file_system;
  const Credentials caller = get_credentials(request);
  const InodeId inode = context.get_inode(node);
  CO_TRY(co_await file_system.check_access(caller, inode, get_access_mask(open_flags),
                                           Confirmation::kInherited));
  CO_TRY(co_await check_execution_conflict(context, node, open_flags));
  const fuse_open_out file = make_direct_io_file(context);
  KernelSize& kernel_size = record_open(context, node, open_flags, file.fh);
  bool is_open = false;
  BOOST_SCOPE_EXIT_ALL(&) {
    if (!is_open) {
      record_release(context, node, file.fh);
    }
  };
  co_await kernel_size.update_size_if_stale();
  is_open = request.try_reply(get_struct_bytes(file));
  co_return {};
}

Task<Status> read_file(MountContext& context, Request& request) {
  const auto& arguments = request.get_argument<fuse_read_in>();
  const NodeId node = request.get_node_id();
  const Writer reader = get_writer(request, arguments.fh, arguments.lock_owner);
  // Only direct reads carry a lock owner.
  if (arguments.lock_owner != 0) {
    return read_directly(context, request, node, arguments.offset, arguments.size, reader);
  }
  get_lost_locks(context).record_page_read(context.get_inode(node), reader);
  return read_pages(context, request, node, arguments.offset, arguments.size, arguments.fh);
}

Task<Status> write_file(MountContext& context, Request& request) {
  const auto arguments =
      request.get_argument<fuse_write_in>();  // The limiter can move the message.
  KernelSize& kernel_size = context.kernel_sizes.get_size(request.get_node_id());
  DirectWrite write{.caller = get_credentials(request),
                    .thread_id = request.get_thread_id(),
                    .inode = context.get_inode(request),
                    .file = make_open_file(context, request, arguments.fh, arguments.lock_owner),
                    .has_append_flag = (arguments.flags & O_APPEND) != 0,
                    .offset = arguments.offset,
                    .inherited_byte_count = request.get_inherited_byte_count()};
  // Reading the caller's memory can fill pages of this file, which would wait for a change.
  kernel_size.record_write_request(write.thread_id);
  SplitWrite split(context.connection, context.nodes.get_node(request.get_node_id()), write);
  co_await split.prepare_write(request.get_payload<fuse_write_in>());
  kernel_size.begin_change();
  Result<WriteResult> result = WriteResult{arguments.size, arguments.offset + arguments.size};
  if (!split.is_written()) {
    result = co_await run_limited_write(context, request, kernel_size, write);
  }
  if (result && result->byte_count > arguments.size) {
    // The caller may be killed before the kernel reaches that end.
    co_await kernel_size.raise_size(result->end_offset);
  }
  kernel_size.end_write(arguments.fh, arguments.offset, result);
  const WriteResult written = CO_TRY(std::move(result));
  split.record_result(written);
  co_return request.reply_with_struct(
      fuse_write_out{.size = std::min(arguments.size, static_cast<uint32_t>(written.byte_count))});
}

Task<Status> sync_inode(MountContext& context, Request& request) {
  CO_TRY(co_await context.file_system.sync(context.get_inode(request)));
  co_return request.reply();
}

HandlerResult release_file(MountContext& context, Request& request) {
  const uint64_t handle = request.get_argument<fuse_release_in>().fh;
  record_release(context, request.get_node_id(), handle);
  const InodeId inode = context.get_inode(request);
  get_lost_locks(context).erase_page_reader(inode, handle);
  if (WriteBuffers& buffers = context.file_system.get_write_buffers(); buffers.must_finish(inode)) {
    buffers.release_file(inode);
  }
  if (context.file_system.get_file_locks().has_lock_state(inode)) {
    return release_locks(context, request, inode, handle);
  }
  return request.reply();
}

OpenFile make_open_file(const MountContext& context, const Request& request, uint64_t handle,
                        uint64_t lock_owner) {
  return {.handle = handle,
          .lock_owner = lock_owner,
          .kernel_inode_id = context.nodes.get_node(request.get_node_id()).get_kernel_inode_id()};
}

void restore_open_file(MountContext& context, const HandleRecord& file) {
  record_open(context, file.node, file.open_flags, file.handle);
  // Only CREATE has this flag.
  if ((file.open_flags & O_CREAT) != 0 && context.connection.has_write_buffering()) {
    context.file_system.get_write_buffers().restore_file(context.get_inode(file.node));
  }
}

void replace_created_inode(MountContext& context, NodeId node, InodeId inode) {
  std::vector<HandleRecord*> files = context.connection.get_handles().list_records();
  std::erase_if(files, [&](const HandleRecord* file) { return file->node != node; });
  for (const HandleRecord* const file : files) {
    record_release(context, node, file->handle);
  }
  // The last release has destroyed the state that refers to the previous inode.
  CHECK(context.nodes.get_node(node).open_count == 0);
  context.nodes.replace_inode(node, inode);
  context.nodes.get_node(node).kernel_size = {0, 0};
  for (const HandleRecord* const file : files) {
    record_open(context, node, file->open_flags, file->handle).record_opening_size(file->handle, 0);
  }
}

void reply_with_empty_file(MountContext& context, Request& request) {
  const fuse_open_out file = make_direct_io_file(context);
  if (request.try_reply(get_struct_bytes(file))) {
    record_open(context, request.get_node_id(),
                static_cast<int>(request.get_argument<fuse_open_in>().flags), file.fh);
  }
}

Attributes make_missing_file_attributes(const NodeRecord& node, const fuse_in_header& creator) {
  return {.id = node.inode, .mode = node.mode, .uid = creator.uid, .gid = creator.gid};
}

bool reply_with_created_file(MountContext& context, Request& request, const fuse_entry_out& entry,
                             int open_flags) {
  const fuse_open_out file = make_direct_io_file(context);
  if (!request.try_reply(get_struct_bytes(CreateReply{entry, file}))) {
    return false;
  }
  record_open(context, entry.nodeid, open_flags, file.fh)
      .record_opening_size(file.fh, entry.attr.size);
  return true;
}

}  // namespace tandemfs
