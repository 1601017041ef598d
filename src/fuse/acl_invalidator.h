#pragma once

// The kernel caches each ACL that it reads, without a timeout, and answers getxattr of a descriptor
// from that copy. This class drops the copy before the inode can change.

#include <map>

#include "fs/file_system.h"
#include "fuse/node_table.h"
#include "runtime/task_scope.h"

struct fuse_session;

namespace tandemfs {

class AclInvalidator {
 public:
  explicit AclInvalidator(FileSystem& file_system) : file_system_(file_system) {}

  // `session` must outlive this object.
  void attach_to_session(fuse_session* session) { session_ = session; }

  // Precedes the start of the handler of each GETXATTR of an ACL.
  void watch_node(const KernelNode& node);
  void record_removal(NodeId node) { watches_.erase(node); }

 private:
  Task<> invalidate_before_change(NodeId node, InodeId inode);

  FileSystem& file_system_;
  fuse_session* session_ = nullptr;
  std::map<NodeId, TaskScope> watches_;
};

}  // namespace tandemfs
