#include "fuse/handlers/space_handlers.h"

#include <fcntl.h>
#include <unistd.h>

#include "format/inode_pages.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/killed_caller.h"

namespace tandemfs {
namespace {

// Most blocks of a long range are allocated first, which changes neither the content nor the size.
// The call itself then skips them, or meets the same error.
Task<Status> run_killable_allocation(FileSystem& file_system, Request& request, InodeId inode,
                                     int mode, uint64_t offset, uint64_t length, OpenFile file) {
  constexpr uint64_t kStepBytes = 32 * kMebibyte;
  const Credentials caller = get_credentials(request);
  // After a restart, the request must not skip the range of these steps.
  Credentials unrecorded_caller = caller;
  unrecorded_caller.on_change_journaled = nullptr;
  const uint64_t end_offset = offset + length;
  const bool allocates_blocks =
      (mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_ZERO_RANGE)) == 0 && end_offset <= kMaxFileBytes;
  for (uint64_t next = offset; allocates_blocks && end_offset - next > kStepBytes;
       next += kStepBytes) {
    if (!co_await file_system.allocate_range(unrecorded_caller, inode, FALLOC_FL_KEEP_SIZE, next,
                                             kStepBytes, file)) {
      break;
    }
    if (is_caller_killed(request)) {
      co_return make_error(EINTR);
    }
  }
  co_return co_await file_system.allocate_range(caller, inode, mode, offset, length, file);
}

}  // namespace

Task<Status> allocate_range(MountContext& context, Request& request) {
  const auto& [handle, offset, length, mode, padding] = request.get_argument<fuse_fallocate_in>();
  const NodeId node = request.get_node_id();
  KernelSize& kernel_size = context.kernel_sizes.get_size(node);
  kernel_size.begin_allocation();
  const Status status = co_await run_killable_allocation(
      context.file_system, request, context.get_inode(node), static_cast<int>(mode), offset, length,
      make_open_file(context, request, handle));
  const uint64_t min_size = (mode & FALLOC_FL_KEEP_SIZE) == 0 ? offset + length : 0;
  if (status) {
    co_await kernel_size.prepare_allocation_reply(min_size);
  }
  kernel_size.end_allocation(status ? std::optional(min_size) : std::nullopt);
  CO_TRY(status);
  co_return request.reply();
}

// The kernel serves the other values of `whence` itself.
Task<Status> seek_in_file(MountContext& context, Request& request) {
  const auto& arguments = request.get_argument<fuse_lseek_in>();
  const uint64_t found_offset = CO_TRY(co_await context.file_system.seek(
      context.get_inode(request), arguments.offset,
      arguments.whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole));
  co_return request.reply_with_struct(fuse_lseek_out{found_offset});
}

}  // namespace tandemfs
