#include "fuse/directory_attributes.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter permission_check_count("fuse.directory_permission_checks");
Counter busy_stat_count("fuse.busy_directory_stats");

}  // namespace

Task<Result<Attributes>> DirectoryAttributes::get_attributes(pid_t thread_id, InodeId directory) {
  if (!file_system_.is_directory_idle(directory)) {
    if (co_await detector_.is_checking_permission(thread_id)) {
      permission_check_count.add();
      co_return co_await file_system_.get_inode_fields(directory);
    }
    busy_stat_count.add();
  }
  co_return co_await file_system_.get_attributes(directory);
}

}  // namespace tandemfs
