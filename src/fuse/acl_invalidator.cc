#include "fuse/acl_invalidator.h"

#include <fuse_lowlevel.h>

#include "fs/move_watcher.h"

namespace tandemfs {

Task<> AclInvalidator::prepare_read(pid_t thread_id, const KernelNode& node,
                                    std::string_view name) {
  if (name != kAccessAclName && name != kDefaultAclName) {
    co_return;
  }
  if (name == kAccessAclName &&
      (thread_id == 0 || co_await detector_.is_checking_permission(thread_id))) {
    co_return;
  }
  if (TaskScope& watch = watches_[node.id]; watch.get_task_count() == 0) {
    watch.spawn(invalidate_before_change(node.id, node.inode));
  }
}

// The notification takes no kernel lock. If it precedes the reply to GETXATTR, the kernel does not
// cache that reply.
Task<> AclInvalidator::invalidate_before_change(NodeId node, InodeId inode) {
  co_await file_system_.get_move_watcher().intercept_change(inode, [&]() -> Task<> {
    fuse_lowlevel_notify_inval_inode(session_, node, /*off=*/-1, /*len=*/0);
    co_return;
  });
}

}  // namespace tandemfs
