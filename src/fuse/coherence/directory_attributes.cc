#include "fuse/coherence/directory_attributes.h"

#include "base/counter.h"
#include "fs/coherence/move_watcher.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/mount_table.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

Counter permission_check_count("fuse.directory_permission_checks");
Counter busy_stat_count("fuse.busy_directory_stats");

}  // namespace

Task<Result<Attributes>> DirectoryAttributes::read_attributes(pid_t thread_id, InodeId directory) {
  auto cached = CO_TRY(co_await file_system_.get_cached_attributes(directory));
  if (!cached.is_complete) {
    if (!co_await detector_.is_checking_permission(thread_id)) {
      busy_stat_count.add();
      co_return co_await file_system_.get_attributes(directory);
    }
    permission_check_count.add();
  }
  co_return std::move(cached.attributes);
}

Task<Result<Attributes>> DirectoryAttributes::get_attributes(pid_t thread_id, InodeId directory,
                                                             dev_t device) {
  const Result<Attributes> attributes = co_await read_attributes(thread_id, directory);
  // Every path walk begins with this request.
  MoveWatcher& watcher = file_system_.get_move_watcher();
  co_await watcher.wait_for_resumed_watches();
  // A lookup of a new name would create a second dentry, which has no mounts below it. The wait
  // grows with the number of missed moves, so only a submount justifies it.
  if (watcher.may_have_missed_moves() && !is_own_thread(thread_id) &&
      (has_submount(thread_id, device) || has_submount(getpid(), device))) {
    const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
    if (stack && stack->is_walking_path()) {
      co_await watcher.wait_for_missed_moves();
    }
  }
  co_return attributes;
}

}  // namespace tandemfs
