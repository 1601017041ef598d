#pragma once

// The kernel caches each ACL that it reads, without a timeout, and answers getxattr of a descriptor
// from that copy. This class drops the copy before the inode can change.
//
// It leaves a copy that a permission check has read. An invalidation makes the kernel discard the
// pending attribute replies, so repeated checks would go on using an old mode.

#include <map>

#include "fs/file_system.h"
#include "fuse/node_table.h"
#include "fuse/permission_check_detector.h"
#include "runtime/task_scope.h"

struct fuse_session;

namespace tandemfs {

class AclInvalidator {
 public:
  explicit AclInvalidator(FileSystem& file_system) : file_system_(file_system) {}

  // `session` must outlive this object.
  void attach_to_session(fuse_session* session) { session_ = session; }

  // Precedes the read for each GETXATTR.
  Task<> prepare_read(pid_t thread_id, const KernelNode& node, std::string_view name);
  void record_removal(NodeId node) { watches_.erase(node); }

 private:
  Task<> invalidate_before_change(NodeId node, InodeId inode);

  FileSystem& file_system_;
  fuse_session* session_ = nullptr;
  PermissionCheckDetector detector_;
  std::map<NodeId, TaskScope> watches_;
};

}  // namespace tandemfs
