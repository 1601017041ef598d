#pragma once

#include "membership/view.h"
#include "runtime/wait.h"

namespace tandemfs {

// The newest view that one process has seen.
class ViewTracker {
 public:
  const View& get_view() const { return view_; }

  // Adopts `view` if it is newer than the current one.
  void offer_view(const View& view) {
    if (view.is_newer_than(view_)) {
      view_ = view;
      waiters_.notify_all();
    }
  }

  // Several views may have been adopted by the time the caller resumes.
  WaitAwaiter wait_for_change() { return waiters_.wait(); }

 private:
  View view_;
  WaitQueue waiters_;
};

}  // namespace tandemfs
