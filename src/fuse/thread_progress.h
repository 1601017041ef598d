#pragma once

// Decides from procfs whether a thread has processed a reply, if it sends no further request.
//
// The reply makes the thread runnable before its write returns. Up to the point at which it sets
// the entry's timeout, the thread uses microseconds of CPU time, never sleeps interruptibly, and
// sleeps uninterruptibly only if it has to allocate the inode.

#include <sys/types.h>

#include "runtime/scheduler.h"

namespace tandemfs {

class ThreadProgress {
 public:
  // Requires that the reply has been written.
  explicit ThreadProgress(pid_t thread_id) : thread_id_(thread_id) {}

  // Call it repeatedly. `may_allocate` says whether the kernel may lack the reply's inode.
  bool has_processed_reply(bool may_allocate);

 private:
  pid_t thread_id_;
  char previous_state_ = 'R';
  std::optional<Duration> first_cpu_time_;
};

}  // namespace tandemfs
