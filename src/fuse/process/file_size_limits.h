#pragma once

// The RLIMIT_FSIZE of callers whose writes bypass the kernel's check. prlimit(2) would need
// CAP_SYS_RESOURCE, so it comes from procfs, once a second for each thread. libtandemfs checks the
// current value too. A thread that forges a request can use only a limit that it has just had.

#include "fuse/process/thread_map.h"
#include "runtime/scheduler.h"

namespace tandemfs {

class FileSizeLimits {
 public:
  // Returns 0 if the limit is unknown.
  uint64_t get_limit(pid_t thread_id);

 private:
  struct CachedLimit {
    uint64_t byte_count = 0;
    Instant expiry_time = Instant::min();
  };

  ThreadMap<CachedLimit> limits_;
};

}  // namespace tandemfs
