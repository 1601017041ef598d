#include "fuse/file_handlers.h"

#include "fs/file_locks.h"
#include "fuse/conversions.h"
#include "fuse/lock_handlers.h"
#include "fuse/request.h"

namespace tandemfs {
namespace {

fuse_file_info make_direct_io_file(FuseAdapter& adapter) {
  fuse_file_info file{};
  file.fh = adapter.get_file_system().get_file_locks().create_handle();
  file.direct_io = 1;
  return file;
}

// The kernel takes an append's offset, and the end of an asynchronous direct read, from its size.
bool needs_current_size(int open_flags) {
  return (open_flags & (O_APPEND | O_DIRECT)) != 0 && (open_flags & O_EXCL) == 0;
}

Task<Status> open_file(FuseAdapter& adapter, fuse_req_t request, NodeId node, int open_flags) {
  FileSystem& file_system = adapter.get_file_system();
  KernelPages& pages = adapter.get_kernel_pages();
  const Credentials caller = get_credentials(request);
  const InodeId inode = adapter.get_inode(node);
  CO_TRY(co_await file_system.check_access(caller, inode, get_access_mask(open_flags)));
  const fuse_file_info file = make_direct_io_file(adapter);
  if ((open_flags & O_TRUNC) != 0) {
    const AttributeChanges truncation{.size = 0,
                                      .modification_time_ns = AttributeChanges::kCurrentTime,
                                      .file = make_open_file(request, node, file)};
    CO_TRY(co_await file_system.set_attributes(caller, inode, truncation));
    adapter.get_nodes().get_node(node).kernel_size = 0;
  }
  pages.record_open(node, open_flags);
  if (PageCache* cache = pages.find_cache(node);
      cache != nullptr && (open_flags & O_ACCMODE) == O_RDWR) {
    co_await cache->prepare_for_dirty_pages();
  }
  if (needs_current_size(open_flags)) {
    // It fails only on a node that fails every request.
    std::ignore = co_await pages.find_or_create_cache(node).watch_size();
  }
  if (fuse_reply_open(request, &file) != 0) {
    pages.record_release(node, open_flags);
  }
  co_return {};
}

Task<Status> read_file(FuseAdapter& adapter, fuse_req_t request, NodeId node, uint64_t offset,
                       size_t length, bool fills_page_cache) {
  Task<Result<Bytes>> read =
      fills_page_cache ? adapter.get_kernel_pages().read_pages(node, offset, length)
                       : adapter.get_file_system().read(adapter.get_inode(node), offset, length);
  const Bytes data = CO_TRY(co_await read);
  fuse_reply_buf(request, reinterpret_cast<const char*>(data.data()), data.size());
  co_return {};
}

Task<Status> write_file(FuseAdapter& adapter, fuse_req_t request, NodeId node, uint64_t offset,
                        Bytes data, int open_flags, OpenFile file) {
  FileSystem& file_system = adapter.get_file_system();
  const Credentials caller = get_credentials(request);
  const InodeId inode = adapter.get_inode(node);
  // The kernel derives an append's offset from a size that another node may have changed.
  const bool is_append = (open_flags & O_APPEND) != 0 && !file.is_write_back;
  Task<Result<WriteResult>> write = file_system.write(
      caller, inode, is_append ? std::nullopt : std::optional(offset), data, file);
  PageCache* const cache = adapter.get_kernel_pages().find_cache(node);
  if (cache != nullptr && file.is_write_back) {
    write = cache->run_write_back(std::move(write));
  }
  const WriteResult result = CO_TRY(co_await write);
  // O_SYNC includes this bit. The kernel sends no FSYNC after a direct write.
  if ((open_flags & O_DSYNC) != 0) {
    CO_TRY(co_await file_system.sync(inode, file));
  }
  uint64_t& kernel_size = adapter.get_nodes().get_node(node).kernel_size;
  kernel_size = std::max(kernel_size, offset + result.byte_count);
  if (cache != nullptr && is_append) {
    cache->record_append(result.end_offset == offset + result.byte_count);
  }
  fuse_reply_write(request, result.byte_count);
  co_return {};
}

Task<Status> sync_inode(FuseAdapter& adapter, fuse_req_t request, InodeId inode, OpenFile file) {
  CO_TRY(co_await adapter.get_file_system().sync(inode, file));
  co_return reply_with_success(request);
}

Task<Status> release_locks(FuseAdapter& adapter, fuse_req_t request, InodeId inode,
                           uint64_t handle) {
  CO_TRY(co_await adapter.get_file_system().get_file_locks().release_handle(inode, handle));
  co_return reply_with_success(request);
}

}  // namespace

OpenFile make_open_file(fuse_req_t request, NodeId node, const fuse_file_info& file) {
  return {.handle = file.fh,
          .lock_owner = file.lock_owner,
          .kernel_inode_id = get_adapter(request).get_kernel_pages().get_kernel_inode_id(node),
          .is_write_back = file.writepage != 0};
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    start_handler(open_file, request, node, file->flags);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    FuseAdapter& adapter = get_adapter(request);
    adapter.get_kernel_pages().record_release(node, file->flags);
    const InodeId inode = adapter.get_inode(node);
    if (adapter.get_file_system().get_file_locks().has_lock_state(inode)) {
      start_handler(release_locks, request, inode, file->fh);
    } else {
      fuse_reply_err(request, 0);
    }
  };
  operations.read = [](fuse_req_t request, fuse_ino_t node, size_t length, off_t offset,
                       fuse_file_info* file) {
    // Only direct reads carry a lock owner.
    start_handler(read_file, request, node, offset, length,
                  /*fills_page_cache=*/file->lock_owner == 0);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, size_t length,
                        off_t offset, fuse_file_info* file) {
    const ByteSpan bytes = as_byte_span({data, length});
    start_handler(write_file, request, node, offset, Bytes(bytes.begin(), bytes.end()), file->flags,
                  make_open_file(request, node, *file));
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t node, int, fuse_file_info* file) {
    start_handler(sync_inode, request, get_adapter(request).get_inode(node),
                  make_open_file(request, node, *file));
  };
  add_lock_operations(operations);
}

bool reply_with_created_file(FuseAdapter& adapter, fuse_req_t request,
                             const fuse_entry_param& entry, int open_flags) {
  const fuse_file_info file = make_direct_io_file(adapter);
  if (fuse_reply_create(request, &entry, &file) != 0) {
    return false;
  }
  adapter.get_kernel_pages().record_open(entry.ino, open_flags);
  if (needs_current_size(open_flags)) {
    adapter.get_kernel_pages().find_or_create_cache(entry.ino).record_size_use();
  }
  return true;
}

}  // namespace tandemfs
