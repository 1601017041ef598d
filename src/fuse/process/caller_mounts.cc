#include "fuse/process/caller_mounts.h"

#include <poll.h>
#include <unistd.h>

#include <set>

#include "fuse/process/mount_table.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

bool is_root_directory_unchanged(pid_t thread_id) {
  char path[2];
  const FileDescriptor link = open_thread_file(thread_id, "root", O_PATH | O_NOFOLLOW);
  return readlinkat(link.get(), "", path, sizeof(path)) == 1;
}

bool lists_single_uncovered_mount(pid_t thread_id, dev_t device) {
  std::set<int> mount_ids;
  std::set<int> parent_ids;
  for (const MountEntry& mount : read_mount_table(thread_id)) {
    parent_ids.insert(mount.parent_id);
    if (mount.device == device) {
      mount_ids.insert(mount.id);
    }
  }
  return mount_ids.size() == 1 && !parent_ids.contains(*mount_ids.begin());
}

}  // namespace

bool CallerMounts::has_single_uncovered_mount(pid_t thread_id, dev_t device) {
  // The table omits mounts outside a chroot, and a user namespace permits detaching mounts.
  if (!is_root_directory_unchanged(thread_id) || !is_in_own_user_namespace(thread_id)) {
    return false;
  }
  if (!is_in_own_mount_namespace(thread_id)) {
    return lists_single_uncovered_mount(thread_id, device);
  }
  // A read can fail without a change of the table, so false is not cached.
  if (!is_own_table_unchanged() || !is_own_mount_single_) {
    is_own_mount_single_ = lists_single_uncovered_mount(gettid(), device);
  }
  return is_own_mount_single_;
}

bool CallerMounts::is_own_table_unchanged() {
  if (!own_table_) {
    own_table_ = open_thread_file(gettid(), "mountinfo");
    return false;
  }
  pollfd table{.fd = own_table_.get(), .events = POLLPRI};
  return poll(&table, 1, /*timeout=*/0) == 0;
}

}  // namespace tandemfs
