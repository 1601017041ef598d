#pragma once

// The inodes that have lost stores to a shared mapping on this node.
//
// Whoever wrote such a file must learn of the loss, and it must not be published partial. Files
// opened before the loss therefore fail for good, and so do rename and link until the content has
// been discarded. A file that is opened later sees what every other node sees, and may be changed.

#include <algorithm>
#include <map>
#include <set>

#include "fs/types.h"

namespace tandemfs {

class IncompleteInodes {
 public:
  // The handles up to `last_handle` fail from now on, and so does `writer_handle`, which is that of
  // the lost write, or 0 if it is unknown. Returns false if the loss was known.
  bool record_loss(InodeId inode, uint64_t last_handle, uint64_t writer_handle) {
    const bool was_known = contains(inode);
    Loss& loss = losses_[inode];
    loss.last_handle = std::max(loss.last_handle, last_handle);
    loss.is_discarded = false;
    loss.writer_handles.insert(writer_handle);
    return !was_known;
  }
  // The file has been truncated to size 0, or a new holder of its lock has taken it over.
  void permit_changes_by_name(InodeId inode) {
    if (const auto loss = losses_.find(inode); loss != losses_.end()) {
      loss->second.is_discarded = true;
    }
  }
  void erase(InodeId inode) { losses_.erase(inode); }

  bool contains(InodeId inode) const { return !permits_change(inode, 0); }

  // `handle` is 0 for a change by name.
  bool permits_change(InodeId inode, uint64_t handle) const {
    const auto loss = losses_.find(inode);
    return loss == losses_.end() ||
           (handle == 0 ? loss->second.is_discarded
                        : handle > loss->second.last_handle &&
                              !loss->second.writer_handles.contains(handle));
  }

  // Whether a write through `handle`, or through any if it is 0, may be among the lost ones.
  bool has_lost_write(InodeId inode, uint64_t handle) const {
    if (permits_change(inode, handle)) {
      return false;
    }
    const std::set<uint64_t>& writer_handles = losses_.at(inode).writer_handles;
    return handle == 0 || writer_handles.contains(0) || writer_handles.contains(handle);
  }

 private:
  struct Loss {
    uint64_t last_handle = 0;
    std::set<uint64_t> writer_handles;
    bool is_discarded = false;
  };

  std::map<InodeId, Loss> losses_;
};

}  // namespace tandemfs
