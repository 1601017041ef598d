#pragma once

#include "membership/view.h"
#include "runtime/wait.h"

namespace tandemfs {

// The newest view that one process has seen.
class ViewTracker {
 public:
  const View& get_view() const { return view_; }
  // Changes with each admission of a node, and with each end of one. It never repeats.
  uint64_t get_admission_hash() const { return admission_hash_; }

  // Adopts `view` if it is newer than the current one.
  void offer_view(const View& view) {
    if (view.is_newer_than(view_)) {
      view_ = view;
      auto nodes = view.nodes;
      for (NodeEntry& node : nodes) {
        node.retains_file_locks = 0;
      }
      admission_hash_ = compute_checksum(get_struct_bytes(nodes), view.boot_id);
      waiters_.notify_all();
    }
  }

  // Several views may have been adopted by the time the caller resumes.
  WaitAwaiter wait_for_change() { return waiters_.wait(); }

 private:
  View view_;
  uint64_t admission_hash_ = 0;
  WaitQueue waiters_;
};

}  // namespace tandemfs
