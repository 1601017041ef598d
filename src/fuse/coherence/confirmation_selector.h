#pragma once

// A call needs only one confirmation of the node's admission, and its path walk has had one. This
// class finds the later permission checks of a directory, most of which hold the kernel's locks,
// so that they wait for no ping. See journal/inherited-confirmation.md.

#include <array>

#include "fs/node/file_system.h"
#include "fuse/nodes/node_table.h"
#include "fuse/process/permission_check_detector.h"

namespace tandemfs {

class ConfirmationSelector {
 public:
  ConfirmationSelector(const FileSystem& file_system, PermissionCheckDetector& detector)
      : file_system_(file_system), detector_(detector) {}

  void record_lookup(pid_t thread_id, NodeId parent);
  void record_end_of_walk(pid_t thread_id) { get_history(thread_id) = {}; }

  // Whether a GETATTR of `directory` is a permission check that has inherited a confirmation. The
  // result is false while the node needs none.
  ReadyOrTask<bool> is_getattr_confirmed(pid_t thread_id, NodeId directory);
  // The same for a GETXATTR of a directory's access ACL, which a check reads after its GETATTR.
  ReadyOrTask<bool> is_acl_read_confirmed(pid_t thread_id);

 private:
  // It only selects the requests that are worth a read of the stack, so threads may share one.
  struct History {
    std::array<NodeId, 2> lookup_parents{};
    NodeId checked_directory = 0;
  };

  History& get_history(pid_t thread_id) {
    return histories_[static_cast<size_t>(thread_id) % histories_.size()];
  }

  const FileSystem& file_system_;
  PermissionCheckDetector& detector_;
  std::array<History, 256> histories_;
};

}  // namespace tandemfs
