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

Task<Status> open_file(FuseAdapter& adapter, fuse_req_t request, NodeId node, int open_flags) {
  FileSystem& file_system = adapter.get_file_system();
  const Credentials caller = get_credentials(request);
  const InodeId inode = adapter.get_inode(node);
  CO_TRY(co_await file_system.check_access(caller, inode, get_access_mask(open_flags)));
  const fuse_file_info file = make_direct_io_file(adapter);
  if ((open_flags & O_TRUNC) != 0) {
    const AttributeChanges truncation{
        .size = 0, .modification_time_ns = AttributeChanges::kCurrentTime, .file = {file.fh}};
    CO_TRY(co_await file_system.set_attributes(caller, inode, truncation));
  }
  if (fuse_reply_open(request, &file) == 0) {
    ++adapter.get_nodes().get_node(node).open_count;
  }
  co_return {};
}

Task<Status> read_file(FuseAdapter& adapter, fuse_req_t request, NodeId node, uint64_t offset,
                       size_t length, bool fills_page_cache) {
  CacheInvalidator& invalidator = adapter.get_cache_invalidator();
  if (fills_page_cache) {
    co_await invalidator.monitor_page_cache(node, get_thread_id(request));
  }
  const Bytes data =
      CO_TRY(co_await adapter.get_file_system().read(adapter.get_inode(node), offset, length));
  if (fills_page_cache) {
    invalidator.expire_spliced_pages(node, offset, length);
  }
  fuse_reply_buf(request, reinterpret_cast<const char*>(data.data()), data.size());
  co_return {};
}

Task<Status> write_file(FuseAdapter& adapter, fuse_req_t request, NodeId node, uint64_t offset,
                        Bytes data, int open_flags, OpenFile file) {
  FileSystem& file_system = adapter.get_file_system();
  const Credentials caller = get_credentials(request);
  const InodeId inode = adapter.get_inode(node);
  // The kernel derives an append's offset from a size that another node may have changed.
  const auto position = (open_flags & O_APPEND) != 0 ? std::nullopt : std::optional(offset);
  const WriteResult result =
      CO_TRY(co_await file_system.write(caller, inode, position, data, file));
  // O_SYNC includes this bit. The kernel sends no FSYNC after a direct write.
  if ((open_flags & O_DSYNC) != 0) {
    CO_TRY(co_await file_system.sync(inode, file));
  }
  fuse_reply_write(request, result.byte_count);
  co_return {};
}

Task<Status> sync_inode(FuseAdapter& adapter, fuse_req_t request, NodeId node, uint64_t handle) {
  const InodeId inode = adapter.get_inode(node);
  CO_TRY(co_await adapter.get_file_system().sync(inode, {handle}));
  if (FileLocks& locks = adapter.get_file_system().get_file_locks(); locks.has_lock_state(inode)) {
    CO_TRY(co_await locks.check_handle(inode, {handle}));
  }
  co_return reply_with_success(request);
}

Task<Status> release_locks(FuseAdapter& adapter, fuse_req_t request, InodeId inode,
                           uint64_t handle) {
  CO_TRY(co_await adapter.get_file_system().get_file_locks().release_handle(inode, handle));
  co_return reply_with_success(request);
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    start_handler(open_file, request, node, file->flags);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    FuseAdapter& adapter = get_adapter(request);
    --adapter.get_nodes().get_node(node).open_count;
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
                  OpenFile{file->fh, file->lock_owner});
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t node, int, fuse_file_info* file) {
    start_handler(sync_inode, request, node, file->fh);
  };
  add_lock_operations(operations);
}

bool reply_with_created_file(FuseAdapter& adapter, fuse_req_t request,
                             const fuse_entry_param& entry, int open_flags) {
  fuse_file_info file = make_direct_io_file(adapter);
  // Only FLUSH reports the close that ends a process's fcntl locks. A delivery's temporary file
  // goes without that request, and any lock on it ends at RELEASE. See journal/file-locks.md.
  file.noflush = (open_flags & (O_ACCMODE | O_EXCL | O_APPEND)) == (O_WRONLY | O_EXCL) ? 1 : 0;
  if (fuse_reply_create(request, &entry, &file) != 0) {
    return false;
  }
  ++adapter.get_nodes().get_node(entry.ino).open_count;
  return true;
}

}  // namespace tandemfs
