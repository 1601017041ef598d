#include "fuse/caller_mounts.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstdio>
#include <set>
#include <sstream>

#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

bool is_root_directory_unchanged(pid_t thread_id) {
  char path[2];
  const FileDescriptor link = open_thread_file(thread_id, "root", O_PATH | O_NOFOLLOW);
  return readlinkat(link.get(), "", path, sizeof(path)) == 1;
}

}  // namespace

bool has_single_uncovered_mount(pid_t thread_id, dev_t device) {
  // The table omits mounts outside a chroot, and a user namespace permits detaching mounts.
  if (!is_root_directory_unchanged(thread_id) || !is_in_own_user_namespace(thread_id)) {
    return false;
  }
  std::set<unsigned> mount_ids;
  std::set<unsigned> parent_ids;
  std::istringstream table(read_thread_table(thread_id, "mountinfo"));
  for (std::string line; std::getline(table, line);) {
    unsigned id = 0, parent_id = 0, major_number = 0, minor_number = 0;
    if (std::sscanf(line.c_str(), "%u %u %u:%u", &id, &parent_id, &major_number, &minor_number) !=
        4) {
      return false;
    }
    parent_ids.insert(parent_id);
    if (makedev(major_number, minor_number) == device) {
      mount_ids.insert(id);
    }
  }
  return mount_ids.size() == 1 && !parent_ids.contains(*mount_ids.begin());
}

}  // namespace tandemfs
