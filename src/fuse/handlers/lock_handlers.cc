#include "fuse/handlers/lock_handlers.h"

#include <fcntl.h>

#include "base/counter.h"
#include "fs/coherence/file_locks.h"
#include "fs/data/write_buffers.h"
#include "fuse/process/descriptor_inspector.h"

namespace tandemfs {
namespace {

// As the last byte of a lock: it extends to any end of the file.
constexpr uint64_t kMaxOffset = INT64_MAX;

Counter flush_count("fuse.flushes");

FileLockType convert_to_lock_type(uint32_t type) {
  if (type == F_WRLCK) {
    return FileLockType::kExclusive;
  }
  return type == F_RDLCK ? FileLockType::kShared : FileLockType::kUnlocked;
}

// The kernel does not say whether the owner of a range is a process or an open file description.
FileLockRequest make_lock_request(const MountContext& context, const Request& request) {
  const auto& arguments = request.get_argument<fuse_lk_in>();
  const fuse_file_lock& lock = arguments.lk;
  FileLockRequest result{
      .inode = context.get_inode(request),
      .handle = arguments.fh,
      .lock = {.owner = arguments.owner, .type = convert_to_lock_type(lock.type)},
      .uid = request.get_header().uid,
      .thread_id = request.get_header().pid};
  if ((arguments.lk_flags & FUSE_LK_FLOCK) != 0) {
    result.kind = FileLockKind::kFlock;
  } else {
    result.lock.range = {lock.start, lock.end == kMaxOffset ? ByteRange::kMaxEnd : lock.end + 1};
    result.lock.process_id = lock.pid;
  }
  return result;
}

Task<Status> close_descriptor(MountContext& context, Request& request) {
  const auto& arguments = request.get_argument<fuse_flush_in>();
  CO_TRY(co_await context.file_system.get_file_locks().close_descriptor(
      context.get_inode(request), get_writer(request, arguments.fh, arguments.lock_owner),
      std::bind_front(&KernelPages::wait_for_release, &context.kernel_pages, request.get_node_id(),
                      arguments.fh)));
  co_return request.reply();
}

HandlerResult release_descriptor_locks(MountContext& context, Request& request) {
  if (context.file_system.get_file_locks().has_lock_state(context.get_inode(request)) &&
      !DescriptorInspector::is_inspecting_thread(request.get_thread_id())) {
    return close_descriptor(context, request);
  }
  return request.reply();
}

// A file whose buffer fails has never had a lock.
Task<Status> close_buffered_file(MountContext& context, Request& request) {
  CO_TRY(co_await context.file_system.get_write_buffers().finish_file(context.get_inode(request)));
  co_return co_await release_descriptor_locks(context, request);
}

}  // namespace

Writer get_writer(const Request& request, uint64_t handle, uint64_t lock_owner) {
  return {request.get_header().pid, request.get_header().uid, {handle, lock_owner}};
}

Task<Status> test_lock(MountContext& context, Request& request) {
  FileLocks& locks = context.file_system.get_file_locks();
  const FileLockRequest lock_request = make_lock_request(context, request);
  if (DescriptorInspector::is_inspecting_thread(request.get_thread_id())) {
    locks.get_lost_locks().record_description_owner(
        {lock_request.inode, FileLockKind::kByteRange, lock_request.lock.owner});
    co_return request.reply_with_struct(fuse_file_lock{lock_request.handle, kMaxOffset, F_WRLCK});
  }
  CO_TRY(co_await context.file_system.get_write_buffers().finish_file(lock_request.inode));
  const std::optional<FileLock> conflict = CO_TRY(co_await locks.find_conflict(lock_request));
  if (!conflict) {
    co_return request.reply_with_struct(fuse_file_lock{.type = F_UNLCK});
  }
  const auto [start, end] = conflict->range;
  co_return request.reply_with_struct(fuse_file_lock{
      start, end == ByteRange::kMaxEnd ? kMaxOffset : end - 1,
      conflict->type == FileLockType::kShared ? uint32_t{F_RDLCK} : uint32_t{F_WRLCK},
      conflict->process_id});
}

Task<Status> set_lock(MountContext& context, Request& request) {
  const FileLockRequest lock_request = make_lock_request(context, request);
  if (WriteBuffers& buffers = context.file_system.get_write_buffers();
      buffers.must_finish(lock_request.inode)) {
    CO_TRY(co_await buffers.finish_file(lock_request.inode));
  }
  // The request ends before the next read of the device, which could find an INTERRUPT.
  TaskScope interruption;
  if (request.get_opcode() == FUSE_SETLKW) {
    request.interruption = &interruption;
  }
  if (request.is_interrupted) {
    interruption.close();
  }
  CO_TRY(
      co_await context.file_system.get_file_locks().set_lock(lock_request, request.interruption));
  if (lock_request.lock.type != FileLockType::kUnlocked) {
    co_await context.kernel_sizes.get_size(request.get_node_id()).prepare_lock_reply();
  }
  co_return request.reply();
}

HandlerResult flush_file(MountContext& context, Request& request) {
  flush_count.add();
  if (context.file_system.get_write_buffers().must_finish(context.get_inode(request)) &&
      !DescriptorInspector::is_inspecting_thread(request.get_thread_id())) {
    return close_buffered_file(context, request);
  }
  return release_descriptor_locks(context, request);
}

}  // namespace tandemfs
