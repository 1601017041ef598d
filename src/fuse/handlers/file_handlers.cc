#include "fuse/handlers/file_handlers.h"

#include <sys/syscall.h>

#include <boost/scope_exit.hpp>

#include "fs/coherence/file_locks.h"
#include "fuse/coherence/direct_write.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/execution_conflict.h"
#include "fuse/handlers/lock_handlers.h"
#include "fuse/handlers/request.h"
#include "fuse/process/read_buffer.h"
#include "fuse/process/thread_files.h"
#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

LostFileLocks& get_lost_locks(MountContext& context) {
  return context.file_system.get_file_locks().get_lost_locks();
}

fuse_file_info make_direct_io_file(MountContext& context) {
  fuse_file_info file{};
  file.fh = context.file_system.get_file_locks().create_handle();
  file.direct_io = 1;
  return file;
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

Task<Status> open_file(MountContext& context, fuse_req_t request, NodeId node, int open_flags) {
  FileSystem& file_system = context.file_system;
  const Credentials caller = get_credentials(request);
  const InodeId inode = context.get_inode(node);
  CO_TRY(co_await file_system.check_access(caller, inode, get_access_mask(open_flags)));
  CO_TRY(co_await check_execution_conflict(context, node, open_flags));
  const fuse_file_info file = make_direct_io_file(context);
  KernelSize& kernel_size = record_open(context, node, open_flags, file.fh);
  bool is_open = false;
  BOOST_SCOPE_EXIT_ALL(&) {
    if (!is_open) {
      record_release(context, node, file.fh);
    }
  };
  co_await kernel_size.verify_size();
  is_open = fuse_reply_open(request, &file) == 0;
  co_return {};
}

Task<Status> read_file(MountContext& context, fuse_req_t request, NodeId node, uint64_t offset,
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
    CO_TRY(co_await fill_read_buffer({get_thread_id(request), context.get_device_number(),
                                      context.get_inode(node).number, offset},
                                     data));
  }
  fuse_reply_buf(request, reinterpret_cast<const char*>(data.data()), data.size());
  co_return {};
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

Task<Status> read_pages(MountContext& context, fuse_req_t request, NodeId node, uint64_t offset,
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
    if (!is_last_page || !co_await may_be_in_page_fault(get_thread_id(request))) {
      co_return make_error(EINTR);
    }
  }
  fuse_reply_buf(request, reinterpret_cast<const char*>(data.data()), data.size());
  co_return {};
}

Task<Result<WriteResult>> run_limited_write(MountContext& context, KernelSize& kernel_size,
                                            DirectWrite write, Bytes data) {
  WriteLimiter& limiter = context.write_limiter;
  CO_TRY(co_await limiter.begin_write(data, kernel_size.is_write_call_awaited));
  BOOST_SCOPE_EXIT_ALL(&) { limiter.end_write(data.size()); };
  write.data = data;
  co_return co_await run_direct_write(context.file_system, kernel_size, write);
}

Task<Status> write_file(MountContext& context, fuse_req_t request, NodeId node, uint64_t offset,
                        Bytes data, int open_flags, OpenFile file) {
  KernelSize& kernel_size = context.kernel_sizes.get_size(node);
  const DirectWrite write{.caller = get_credentials(request),
                          .thread_id = get_thread_id(request),
                          .inode = context.get_inode(node),
                          .file = file,
                          .has_append_flag = (open_flags & O_APPEND) != 0,
                          .offset = offset};
  kernel_size.begin_change();
  Result<WriteResult> result =
      co_await run_limited_write(context, kernel_size, write, std::move(data));
  kernel_size.end_write(file.handle, offset, result);
  const WriteResult written = CO_TRY(std::move(result));
  fuse_reply_write(request, written.byte_count);
  co_return {};
}

Task<Status> sync_inode(MountContext& context, fuse_req_t request, InodeId inode) {
  CO_TRY(co_await context.file_system.sync(inode));
  co_return reply_with_success(request);
}

Task<Status> release_locks(MountContext& context, fuse_req_t request, InodeId inode,
                           uint64_t handle) {
  CO_TRY(co_await context.file_system.get_file_locks().release_handle(inode, handle));
  co_return reply_with_success(request);
}

}  // namespace

OpenFile make_open_file(fuse_req_t request, NodeId node, const fuse_file_info& file) {
  return {.handle = file.fh,
          .lock_owner = file.lock_owner,
          .kernel_inode_id = get_context(request).nodes.get_node(node).get_kernel_inode_id()};
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    start_handler(open_file, request, node, file->flags);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    MountContext& context = get_context(request);
    record_release(context, node, file->fh);
    const InodeId inode = context.get_inode(node);
    get_lost_locks(context).erase_page_reader(inode, file->fh);
    if (context.file_system.get_file_locks().has_lock_state(inode)) {
      start_handler(release_locks, request, inode, file->fh);
    } else {
      fuse_reply_err(request, 0);
    }
  };
  operations.read = [](fuse_req_t request, fuse_ino_t node, size_t length, off_t offset,
                       fuse_file_info* file) {
    // Only direct reads carry a lock owner.
    if (MountContext& context = get_context(request); file->lock_owner == 0) {
      get_lost_locks(context).record_page_read(context.get_inode(node), get_writer(request, *file));
      start_handler(read_pages, request, node, offset, length, file->fh);
    } else {
      start_handler(read_file, request, node, offset, length, get_writer(request, *file));
    }
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, size_t length,
                        off_t offset, fuse_file_info* file) {
    const ByteSpan bytes = as_byte_span({data, length});
    start_handler(write_file, request, node, offset, Bytes(bytes.begin(), bytes.end()), file->flags,
                  make_open_file(request, node, *file));
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t node, int, fuse_file_info*) {
    start_handler(sync_inode, request, get_context(request).get_inode(node));
  };
  operations.retrieve_reply = [](fuse_req_t request, void*, fuse_ino_t, off_t, fuse_bufvec*) {
    get_context(request).kernel_pages.record_marker();
    fuse_reply_none(request);
  };
  add_lock_operations(operations);
}

void restore_open_file(MountContext& context, const HandleRecord& file) {
  record_open(context, file.node, file.open_flags, file.handle);
}

bool reply_with_created_file(MountContext& context, fuse_req_t request,
                             const fuse_entry_param& entry, int open_flags) {
  const fuse_file_info file = make_direct_io_file(context);
  if (fuse_reply_create(request, &entry, &file) != 0) {
    return false;
  }
  record_open(context, entry.ino, open_flags, file.fh)
      .record_opening_size(file.fh, entry.attr.st_size);
  return true;
}

}  // namespace tandemfs
