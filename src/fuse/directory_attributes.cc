#include "fuse/directory_attributes.h"

#include "base/counter.h"
#include "fs/move_watcher.h"

namespace tandemfs {
namespace {

Counter permission_check_count("fuse.directory_permission_checks");
Counter busy_stat_count("fuse.busy_directory_stats");

}  // namespace

Task<Result<Attributes>> DirectoryAttributes::get_attributes(pid_t thread_id, InodeId directory) {
  bool is_permission_check = false;
  if (!file_system_.is_directory_idle(directory)) {
    is_permission_check = co_await detector_.is_checking_permission(thread_id);
    (is_permission_check ? permission_check_count : busy_stat_count).add();
  }
  Task<Result<Attributes>> operation = is_permission_check
                                           ? file_system_.get_inode_fields(directory)
                                           : file_system_.get_attributes(directory);
  const Result<Attributes> attributes = co_await operation;
  // Every path walk begins with this request.
  co_await file_system_.get_move_watcher().wait_for_resumed_watches();
  co_return attributes;
}

}  // namespace tandemfs
