#include "fuse/handlers/control_caller.h"

#include <algorithm>

#include "fs/inode/permissions.h"
#include "fuse/handlers/credentials.h"

namespace tandemfs {

ControlCaller::ControlCaller(MountContext& context, const Request& request)
    : context_(context), credentials_(tandemfs::get_credentials(request, /*checked_inodes=*/{})) {
  credentials_.has_kernel_check = false;
  // A mount point keeps its dentry, and so its node.
  credentials_.may_be_mount_point = [this](InodeId inode) {
    return !context_.nodes.find_nodes_of_inode(inode).empty() && may_see_other_mounts();
  };
}

bool ControlCaller::has_assumed_capabilities(std::initializer_list<int> capabilities) const {
  return credentials_.uid != 0 || std::ranges::all_of(capabilities, [this](int capability) {
           return find_root_capability(credentials_, capability).value_or(false);
         });
}

bool ControlCaller::may_see_other_mounts() {
  if (!may_see_other_mounts_) {
    may_see_other_mounts_ = !context_.caller_mounts.has_single_uncovered_mount(
        static_cast<pid_t>(credentials_.thread_id), context_.get_device_number());
  }
  return *may_see_other_mounts_;
}

}  // namespace tandemfs
