#include "fuse/coherence/directory_attributes.h"

#include "base/counter.h"
#include "fs/coherence/move_watcher.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr Duration kMaxSubmountCacheAge = std::chrono::milliseconds(500);

Counter permission_check_count("fuse.directory_permission_checks");
Counter busy_stat_count("fuse.busy_directory_stats");

}  // namespace

Task<Result<Attributes>> DirectoryAttributes::get_attributes(pid_t thread_id, InodeId directory,
                                                             dev_t device,
                                                             bool is_confirmed_check) {
  auto cached = co_await file_system_.get_cached_attributes(
      directory, is_confirmed_check ? Confirmation::kInherited : Confirmation::kRequired);
  const bool is_busy = cached && !cached->is_complete;
  Result<Attributes> attributes = std::move(cached).map(&CachedAttributes::attributes);
  if (is_busy && (is_confirmed_check || co_await detector_.is_checking_permission(thread_id))) {
    permission_check_count.add();
  } else if (is_busy) {
    busy_stat_count.add();
    attributes = co_await file_system_.get_attributes(directory, Confirmation::kInherited);
  }
  // Every path walk begins with this request.
  if (file_system_.get_move_watcher().may_have_missed_moves()) {
    co_await wait_for_missed_moves(thread_id, device);
  }
  co_return attributes;
}

Task<> DirectoryAttributes::wait_for_missed_moves(pid_t thread_id, dev_t device) {
  MoveWatcher& watcher = file_system_.get_move_watcher();
  co_await watcher.wait_for_resumed_watches();
  // A lookup of a new name would create a second dentry, which has no mounts below it. The wait
  // grows with the number of missed moves, so only a submount justifies it.
  if (watcher.may_have_missed_moves() && !is_own_thread(thread_id) &&
      has_submount(thread_id, device)) {
    const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
    if (stack && stack->is_walking_path()) {
      co_await watcher.wait_for_missed_moves();
    }
  }
}

bool DirectoryAttributes::has_submount(pid_t thread_id, dev_t device) {
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(clear_submounts_after_checks());
  }
  return submounts_.has_submount(thread_id, device) || submounts_.has_submount(getpid(), device);
}

// The timeout covers an outage that interrupts the checks.
Task<> DirectoryAttributes::clear_submounts_after_checks() {
  co_await run_with_timeout(file_system_.get_move_watcher().wait_for_missed_moves(),
                            kMaxSubmountCacheAge);
  submounts_.clear_tables();
}

}  // namespace tandemfs
