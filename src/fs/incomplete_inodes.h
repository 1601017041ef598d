#pragma once

// The inodes that lost an acknowledged change while this node was fenced.
//
// Whoever wrote such a file must learn of the loss, and it must not be published partial. Files
// opened before the loss therefore fail for good, and so do rename and link until the content has
// been discarded. A file that is opened later sees what every other node sees, and may be changed.

#include <map>

#include "fs/types.h"

namespace tandemfs {

class IncompleteInodes {
 public:
  // `last_handle` is the newest OpenFile::handle. Returns false if the loss was known.
  bool record_loss(InodeId inode, uint64_t last_handle) {
    const bool was_known = contains(inode);
    losses_[inode] = {last_handle};
    return !was_known;
  }
  // The file has been truncated to size 0 through `handle`.
  void record_truncation(InodeId inode, uint64_t handle) {
    if (const auto loss = losses_.find(inode); loss != losses_.end() && handle != 0) {
      loss->second.is_discarded = true;
    }
  }
  void record_failed_sync(InodeId inode) {
    if (const auto loss = losses_.find(inode); loss != losses_.end()) {
      loss->second.is_reported = true;
    }
  }
  void erase(InodeId inode) { losses_.erase(inode); }

  bool contains(InodeId inode) const { return !permits_change(inode, 0); }

  // `handle` is 0 for a change by name.
  bool permits_change(InodeId inode, uint64_t handle) const {
    const auto loss = losses_.find(inode);
    return loss == losses_.end() ||
           (handle == 0 ? loss->second.is_discarded : handle > loss->second.last_handle);
  }

  // As for a write-back error on Linux, the first fsync fails even through a later open.
  bool permits_sync(InodeId inode, uint64_t handle) const {
    const auto loss = losses_.find(inode);
    return loss == losses_.end() || (permits_change(inode, handle) &&
                                     (loss->second.is_reported || loss->second.is_discarded));
  }

 private:
  struct Loss {
    uint64_t last_handle = 0;
    bool is_reported = false;
    bool is_discarded = false;
  };

  std::map<InodeId, Loss> losses_;
};

}  // namespace tandemfs
