#include "fuse/handlers/lock_handlers.h"

#include <sys/file.h>

#include "base/counter.h"
#include "fs/coherence/file_locks.h"
#include "fuse/handlers/request.h"
#include "fuse/process/descriptor_inspector.h"

namespace tandemfs {
namespace {

Counter flush_count("fuse.flushes");

FileLockType convert_to_lock_type(bool is_shared, bool is_exclusive) {
  if (is_exclusive) {
    return FileLockType::kExclusive;
  }
  return is_shared ? FileLockType::kShared : FileLockType::kUnlocked;
}

// The kernel does not say whether the owner is a process or an open file description.
FileLockRequest make_range_request(fuse_req_t request, NodeId node, const fuse_file_info& file,
                                   const struct flock& lock) {
  const auto start = static_cast<uint64_t>(lock.l_start);
  return {.inode = get_context(request).get_inode(node),
          .handle = file.fh,
          .lock = {.owner = file.lock_owner,
                   .range = {start, lock.l_len == 0 ? ByteRange::kMaxEnd : start + lock.l_len},
                   .process_id = static_cast<uint32_t>(lock.l_pid),
                   .type = convert_to_lock_type(lock.l_type == F_RDLCK, lock.l_type == F_WRLCK)},
          .uid = fuse_req_ctx(request)->uid,
          .thread_id = static_cast<uint32_t>(get_thread_id(request))};
}

Task<Status> test_lock(MountContext& context, fuse_req_t request, FileLockRequest lock_request) {
  const std::optional<FileLock> conflict =
      CO_TRY(co_await context.file_system.get_file_locks().find_conflict(lock_request));
  struct flock reply{.l_type = F_UNLCK};
  if (conflict) {
    const auto [start, end] = conflict->range;
    reply.l_type = conflict->type == FileLockType::kShared ? F_RDLCK : F_WRLCK;
    reply.l_start = static_cast<off_t>(start);
    reply.l_len = end == ByteRange::kMaxEnd ? 0 : static_cast<off_t>(end - start);
    reply.l_pid = static_cast<pid_t>(conflict->process_id);
  }
  fuse_reply_lock(request, &reply);
  co_return {};
}

Task<Status> set_lock(MountContext& context, fuse_req_t request, NodeId node,
                      FileLockRequest lock_request, bool is_blocking) {
  // The callback cannot run after the reply, which precedes any further read of the device.
  TaskScope interruption;
  if (is_blocking) {
    fuse_req_interrupt_func(
        request, [](fuse_req_t, void* scope) { static_cast<TaskScope*>(scope)->close(); },
        &interruption);
  }
  CO_TRY(co_await context.file_system.get_file_locks().set_lock(
      lock_request, is_blocking ? &interruption : nullptr));
  if (lock_request.lock.type != FileLockType::kUnlocked) {
    co_await context.kernel_sizes.get_size(node).prepare_lock_reply();
  }
  co_return reply_with_success(request);
}

Task<Status> close_descriptor(MountContext& context, fuse_req_t request, NodeId node,
                              Writer closer) {
  const InodeId inode = context.get_inode(node);
  FileLocks& locks = context.file_system.get_file_locks();
  if (locks.has_lock_state(inode)) {
    CO_TRY(co_await locks.close_descriptor(
        inode, closer,
        std::bind_front(&KernelPages::wait_for_release, &context.kernel_pages, node,
                        closer.file.handle)));
  }
  co_return reply_with_success(request);
}

}  // namespace

Writer get_writer(fuse_req_t request, const fuse_file_info& file) {
  return {static_cast<uint32_t>(get_thread_id(request)),
          fuse_req_ctx(request)->uid,
          {file.fh, file.lock_owner}};
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock) {
    if (DescriptorInspector::is_inspecting_thread(get_thread_id(request))) {
      MountContext& context = get_context(request);
      context.file_system.get_file_locks().get_lost_locks().record_description_owner(
          {context.get_inode(node), FileLockKind::kByteRange, file->lock_owner});
      const struct flock reply{.l_type = F_WRLCK, .l_start = static_cast<off_t>(file->fh)};
      fuse_reply_lock(request, &reply);
      return;
    }
    start_handler(test_lock, request, make_range_request(request, node, *file, *lock));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file,
                        struct flock* lock, int is_blocking) {
    start_handler(set_lock, request, node, make_range_request(request, node, *file, *lock),
                  is_blocking != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file, int operation) {
    const FileLockType type =
        convert_to_lock_type((operation & LOCK_SH) != 0, (operation & LOCK_EX) != 0);
    const FileLockRequest lock_request{.inode = get_context(request).get_inode(node),
                                       .handle = file->fh,
                                       .kind = FileLockKind::kFlock,
                                       .lock = {.owner = file->lock_owner, .type = type},
                                       .uid = fuse_req_ctx(request)->uid,
                                       .thread_id = static_cast<uint32_t>(get_thread_id(request))};
    start_handler(set_lock, request, node, lock_request, (operation & LOCK_NB) == 0);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    flush_count.add();
    if (DescriptorInspector::is_inspecting_thread(get_thread_id(request))) {
      fuse_reply_err(request, 0);
      return;
    }
    start_handler(close_descriptor, request, node, get_writer(request, *file));
  };
}

}  // namespace tandemfs
